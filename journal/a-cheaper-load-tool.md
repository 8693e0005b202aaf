# A cheaper load tool

**The problem.** In 20 s of `storm.toml` the tool took 7.6 ms of CPU a sync, and the edges 3.1. To drive 5,000 returns a second on 20 cores it may take 4.

**Where it went.** The 103 real phones took about 0.25 s each, whatever the rate. A light phone took 4.5 ms, in a flat profile: about 15% encoding its batch,
13% receiving (on loopback that includes some of the sender's TCP), 12% waking threads, 8% each for the handshake, for keeping the highest bounds and for
page faults, and 5 to 8% drawing the batch. Some of those overlap.

| Change | Why |
|---|---|
| Bounds are kept by a dense slot, in order of level | Each sync took a zeroed 320 KB array, read it and then wrote it. Each page was copied on write, which interrupted every core. |
| A pack's last part is remembered by its plaintext | Each phone still hashes and decrypts it, but only the first decodes it. |
| An alias table without branches | It gives the same draws as `rand_distr`'s, so seeds keep their meaning. Its share stayed at 5% in one profile, so its gain is not shown. |
| mimalloc for the tool, and the shipped allocator for its edges | 3.75 and 4.15 ms, against 5.31 with glibc, and 5.19 with glibc's trimming turned off. One run each, and the edges were some 10% cheaper in the first two as well. |
| An encoder for batches of small integers | It repeats the format, which is its cost. A test holds the bytes alike. Its first version lacked the tag byte, and edges refused it. |

**Together,** with no real phones, at 250 returns a second, old and new side by side on seeds 11 to 13: 5.14, 4.94 and 4.01 ms became 3.97, 3.36 and 3.14.
The machine had over 100 runnable threads on 32 cores, so only the ratio, 0.68 to 0.78, means anything. With less beside it, the old tool took 3.69 ms on three cores.
The other changes were not timed one by one, and **5,000 a second has not been driven.**

**The history** of 10,000 phones took 17 s and 33 CPU-seconds of the tool's. Without real phones it took 11 to 14 CPU-seconds. With `--history-steps 500` and the
changes above it took 12 s and 7 CPU-seconds, but left 212 frontiers in place of 1,800. Its time is mostly waiting for the edges' turns at each stop.

**Not tried.** Reading packs without hyper would save a copy and a task, perhaps 7%, for a second HTTP client. A runtime for each core would save some waking.

**A flaw that remains.** The report blames the tool whenever its 4,096 connections are all in use, even if slow edges are holding them. `busy_share` tells the two apart.

**The floor** encrypted every byte, while edges send packs from a file without TLS. It now does likewise. On `steady.toml` at 510 syncs a second it made 1,623 syncs per
CPU-second to Driftwood's 544, in one run on that overloaded machine. Neither is a top rate.

## The second attempt

The tool still took more CPU than the edges. We meant to halve it, and **took off a third.** Five edges of one build, `storm.toml --scale 0.5 --stretch 0.3` (830 returns a second), no real phones, seed 8412,
on an otherwise idle EPYC of 32 cores, alternately. An import ran on other cores meanwhile. These runs are from before a pack could come on its sync's own connection.

| | Before | After |
|---|---|---|
| The tool's CPU for a sync, ms | 3.91, 3.99, 3.90 | 2.69, 2.68, 2.47 |
| Its memory at the peak, MB | 779, 755, 736 | 547, 535, 541 |
| The edges' CPU for a sync, ms | 2.27, 2.33, 2.33 | 2.29, 2.14, 2.06 |

The changes were not timed one by one. The shares are of one profile before them, on a busy Xeon where a sync took 5.4 ms, and each is the most that its change can have saved.

| Change | Share before, % | Why |
|---|---|---|
| A known part of a pack is told by a 128-bit hash, with the pack's key in its name | 7.6 | Comparing 1.7 MB with a copy read that copy from memory, at 5 GB/s. The copies took up to 512 MB. With the key in the name, no phone need decrypt the last part to show that its key is right. |
| The download moves past all of a pack's parts at once | 6.3 | Each of 27 parts had a header encoded, decoded and intersected, only to move one step. |
| A pack is read into one buffer, without hyper | about 7 | hyper read in a task of its own into new memory, from which half was copied again. |
| A certificate's chain is verified once a second | about 2 | It is the same chain each time. The handshake's own signature is still verified for each phone. |
| The model's counts are raised under a lock, with plain stores | 2.8 | 2,100 atomic additions, twice, each waited for its cache line. |
| Ranks are looked up in a loop without a branch | 2.7 | A filtering iterator took one cache miss after another. |
| Spares are kept as bits, and a batch's hash is found once | 1.9 | |

**What stands in the way.** Of the 5.4 ms, the kernel took 23%: 7.5 to copy the pack, and 6 to acknowledge it, which on loopback runs the edge's sending too. The handshake's and the token's curves took about 10%.
Those are half of what is left, and only checking less would shrink them: `MSG_TRUNC` would drop a pack unread. The rest is flat. Drawing, summing and encoding 5,000 impressions was 11%, and merging the reply and making its list 10%.

**On many machines** two other things cost more than they need. They were found by reading, and their gains were not timed.

- Each sync paid its own `fdatasync` of the journal, on a thread of its own. Those that wait together now share one.
- Every step drew all the phones twice, for the caps and for the share, and so did each restart after a power cut. `install` now keeps the caps and its own phones' numbers.

A light phone that waits for its next sync still has a task of its own in `attach`, where `load` has 16 bytes in a heap.

## The third attempt

At full size the tool shares its machines with the edges, and took more CPU than they did. **It now takes a fifth to a quarter less in `attach`,** where we had hoped for half.
Three edges and three `attach play` shared four cores, at 215 returns and about 250 small syncs a second. Other work ran on the cores' siblings, so only the ratio to the edges' CPU, whose build stayed the same, means anything. One run each.

| | The tool's CPU over the edges' | Its sleeps in 10 s |
|---|---|---|
| `33facc9d` | 1.58 | 51,561 |
| The same with one thread for four | 1.39 | 30,295 |
| A thread for each 200 syncs of the busiest second, and all of the changes below | 1.23, 1.20 | 18,354, 18,779 |

| Change | Share before, %, and after | Why |
|---|---|---|
| Batches are announced in groups, 0.1 to 0.3 s ahead | `fdatasync` 5.5, 1.2 | Each sync woke a thread for its own fsync, and its wait included that. The history still has the true time of sending. After a power cut, a batch that was announced and due counts as sent. |
| Phones with the same rows and bounds share one list | 2.5, 1.0 | Those that one turn of an edge answers have the same. |
| A pack's parts are joined once, and not by each phone | 1.9 in `load`, under 0.5 | Each of 27 parts had a few bits of nearly every word. |
| aws-lc's X25519 | about 5, 3 | It sends the same bytes as ring's. |
| A byte of headroom for each campaign; one map for bounds' numbers | 2.1; 1.2 before | They were misses of the cache in arrays of 360 KB. |
| A batch is encoded, and its token minted, with its group; a sync writes the journal twice, not four times | 5; 3 before | Made after the runs above, and not timed by itself. |

With that last change, on two cores at half the rate and in turn, the ratio was 1.18 and 1.17 before, and 0.96 and 0.93 after. There the old tool had only two threads.
Beside 300 real edges, without that change, the tool took 421 ms a second in the calm start, where `33facc9d`'s had taken 485 on better machines. **That is still about as much as its edge.**
**No gain is shown for `load`:** one pair of runs at 170 syncs a second gave 3.59 and 3.64 ms, in which real phones and the sampling of sockets weigh more than these changes.

**What stands in the way.** Nothing of ours is over 3%. Code that runs once for each sync runs from cold caches, five to ten times slower than in a loop, and only delaying phones until several are due would cure that.
Receiving packs is 17 to 28%, of which the copy is 6. Most of the rest is the *edge's* sending, which on loopback runs when the tool acknowledges: this kernel's congestion control is BBR without `fq`, and each timer for pacing costs a virtual machine an exit.
A larger receive buffer would move that work to the edge, and so change what is measured.
