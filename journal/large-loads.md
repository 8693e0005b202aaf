# A load tool for millions of phones and hundreds of edges

All figures are ours. Each was taken once, on ten cores of a machine whose other 22 were compiling, so times are noisy and too high.

## The problem

The tool cost several times what an edge did for each return. It kept a task and up to 400 KB for each phone. When it was short of CPU
it timed out on replies that it had not read, retried them, and died of too many open files. It had never run more than 60 edges.

## Reading each reply

We first meant to remember whole segments. A reply does not mark them, and a phone's slice of one depends on its cursor. So a piece is
walked as *bundles*: its deaths, each packed block, and runs of values or bounds that end after a number divisible by 61. Slices that
begin at different places are then soon cut alike. A bundle is decoded and checked once, and its bits are remembered under a 128-bit hash of
its bytes, shape and actors. Every byte is still hashed, so a reply that differs is decoded, and a bundle that fails is never remembered.

| `storm.toml`, cut to 20 or 25 s, tool on five cores | Before | After |
|---|---|---|
| All the tool's CPU, for each return | about 20 ms, saturated at 250 returns/s | 9.5 ms, at 400 returns/s |
| The threads that play light phones | not taken apart | 5.8 ms |
| An edge in the same run | 4.3 ms | 3.6 ms |

**We aimed at 2.5 ms and missed.** The rest of the 9.5 is fixed: 100 real phones at about 0.3 s each, and a quarter of a core for the model's
snapshots. Of the 5.8, a quarter is the kernel, 11% copies, 11% finding and hashing bundles, and 4% decryption. Nothing else is above 4%.
A second pass (bundles of bounds, summing a batch without a sort, fewer hashes in packing it) gave 6.0 to 5.8, which is within the noise.
The reply is as large as a core's cache, and is passed over five times. Checking it as it arrives is what is left to try.

Impressions were already drawn from an alias table, at 3% of the cost. We left it, so that every seed gives the draws that it gave before.

## Remembering each phone

A phone was a patch against one of four shared copies, and became a copy of 400 KB if it differed in 512 words. Now a bound has a number
too, and a phone has two pointers: to its rows and to its bounds, each shared by content. Its cursor is kept encoded. A heap of turns replaced
the task for each phone. Four million phones are planned and enrolled in 5 s, and the tool then holds 0.9 GB. All its caches have budgets, 0.7 GB together.
The model's memory follows the campaigns and the edits, and never the phones.

## The history

Light phones upload over connections that stay open. With 256 uploads open, six edges took 5,400 a second and were mostly idle: an upload waits
for two commits. With up to 4,096 open, 24 edges took a million phones in 96 s, at 0.2 ms of the tool and about 0.4 ms of edges each.

## When the tool is the limit

A bound on connections alone was not built: a starved tool would still open them all, and time out on them all. So turns to connect come in
rations, each of which waits in the tool's own run queue. With three cores for 340 returns a second the tool fell 4 s behind, said so, timed out
on nothing, and finished every sync.

## Many edges

- Edges that outnumber the cores share them all. Pinned, the busiest edge would queue behind forty others while cores stood idle. This was not measured.
- Agreement is polled on every edge, but only once 24 drawn at random agree.
- 200 edges with the full catalog, on cores shared with compilers, got through the history in 145 s. The load then collapsed, and lists were a minute old.
- **A thousand edges on seven cores never became ready,** with a catalog of 1,000. Each had over 1,000 open files, and the time went to handshakes.
  Our reading: slow links look silent, an edge then dials four more edges in each silent subtree each round, and that slows links further.
  Starting them in waves did not cure it. Seven cores were too few in any case, as the next run showed.
- 300 edges on those cores passed a short `split.toml` with that small catalog, on a tmpfs: two sides, then ten with 30 edges killed. They agreed 8.5 s
  after the healing. An *idle* edge used 14 ms of CPU a second, behind the relay that injects packet faults. So a thousand need 14 cores to stand still.
- Ending them one at a time on those full cores ended 40 in five minutes. Now all are signalled before any is waited for.

## A delay excused too much

A fault excuses stale answers at the edges that it hits, and `pinecrest.toml` delays every edge throughout. So during its load no list had to be
fresh. An option first removed that excuse. After a review it is gone for good, wherever a delay lasts for the whole load.

## What the whole of `pinecrest.toml` should cost

The largest run that passed had 1,000,060 phones on 24 edges. It played the first 12 s, stretched five times, with no excuse for the delay: 20,313 syncs,
8.8 ms of edges and 8.1 ms of the tool for each, and 3.2 GB in the tool at its furthest behind. The rest is arithmetic, and edges will cost more at 300.

| | Tool | Edges |
|---|---|---|
| History | 850 CPU-s | 2,800 CPU-s |
| 4 million returns | 24,000 | 35,000 |
| 3.3 million small syncs (the price is a guess) | 5,000 | 7,500 |
| Cores at the peak, unstretched | 46 | 69 |
| Memory | 4 to 6 GB | 34 GB |
| Disk | 100 real phones | 11 GB |

So 32 cores need `--stretch 5 --tool-cores 13`, and about 80 minutes.
