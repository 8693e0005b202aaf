# Playing a phone's link

## The problem

Every phone in the lab read its 1.8 MB at once, on loopback. So the lab could not see what a slow reader costs an edge, or what a cut
costs a phone. `workloads/mobile.toml` gives each sync a link of its own, with about 2,500 downloads open at once.

## Where the link is

We reasoned about the first two options, and built only the third.

| Option | Why not, or why |
|---|---|
| `tc netem` in the kernel | It needs root, and a queue for each of 450 new links a second. It also brings slow start, which the workload rules out. |
| Pacing the reads of an HTTP body | It leaves out both handshakes and the upload, and does nothing for a real phone. With the default receive buffer, the sender does not feel it. |
| **A task for each connection, between the phone and a socket with a small buffer** | One piece of code serves TLS, plain HTTP, light phones and real ones. |

Each direction of a link has one clock: the time at which it will have sent all that it has been given. A connection reads a chunk, moves that clock on by
the chunk's time, and delivers the chunk half a round trip later. So connections share the rate without knowing of each other. A connection reads
ahead by a round trip's bytes plus 16 KB, which is at least four chunks. A timer that fires late therefore delays one chunk, and leaves the link no gap.

A real phone cannot just be given a relay's address as its edge's: the reply names a cache inside TLS, and the phone would go there directly. So the library
got `Config::proxy`, and the relay is an HTTP proxy. That also works against real machines, whose certificates are no good for loopback.

While a link is down, connecting fails at once, as it does on a phone with no signal. Letting it wait would have been kinder, and would have hidden a library that
blames a cache for the phone's own lost signal.

## The history at several edges

The plan's edits are seconds apart, so none is concurrent with another. Played quickly at three edges, two edits of one row would be. Waiting for gossip after each
of 168,000 edits is too slow. So the edits between two stops are dealt into rounds, in which no row is edited at two edges, and an edge starts a round once it
has the read token of the round before. The model is told that these edits saw the earlier ones. Otherwise it would accept either as the winner for the rest of the run.

## Memory

Resident memory alone misses most of what slow readers cost: the replies sit in the kernel. The lab asks the kernel for every socket's buffers (`sock_diag`), and
goes by the edge's port as well as by its open files, because a socket that the edge has closed keeps its unsent bytes.

## What it showed before packs

The edges and phones of `5c127bd`, which has no packs, with the history and figures of `336110d`, and seed 107. Real phones had no links yet.
Other work kept all 32 cores busy, so the waits of the second run are mostly the tool's own.

| | `--scale 0.1` | `--scale 0.4`, without `on-a-train` |
|---|---|---|
| Syncs finished | 2,703 of 2,712 | all 9,648 |
| Refusals | 0 | 450 |
| An edge's memory, resident | 154 MB | 262 MB |
| The same with its sockets | 255 MB | 1,583 MB |
| p99 of wait over the link's time, first returns | 1.06 | 26 |
| The same on a train | 4.8 | |
| Bytes down, first return; fourth | 1.98 MB; 1.98 MB | 2.03 MB; 2.04 MB |
| Bytes down on a train | 3.61 MB, or 1.8 times | |
| Batches uploaded again after their receipt had begun to arrive | 180 of 300 on a train | 446 |

The nine that never finished were on trains, and were given up seven minutes after the load's end. They are in none of the means. At 1 Mbit/s a return takes 16 s,
and a link that drops every 3 s lasts that long once in 200 attempts.

The 1.06 is also a check of the link itself: pacing that lost time would show there.

## And with packs

At `308f20c`, with real phones on links too, and the machine as busy. No answer was wrong in any of these four runs.

| | `--scale 0.1`, seed 107 | `--scale 0.5`, seed 211 |
|---|---|---|
| Syncs finished | all 2,712 | all 13,560 |
| Refusals | 0 | 26 |
| An edge's memory, resident | 153 MB | 247 MB |
| The same with its sockets | 162 MB | 371 MB |
| Wait over the link's time, first returns: p50; p99 | 1.04; 1.29 | 6.7; 23 |
| The same on a train | 1.34; 2.2 | 13; 42 |
| Bytes down, first return; fourth | 1.96 MB; 1.97 MB | 2.02 MB; 2.02 MB |
| Bytes down on a train | 1.96 MB, or 1.00 times | 2.16 MB, or 1.07 times |
| Batches uploaded again after their receipt had begun to arrive | 0 | 55 |

In the second run the tool got 2.3 cores, and held phones back by up to half a minute. Its waits say nothing of the edges. Light phones did not yet keep the
receipts of a reply that was cut, as the library does.

The first run's p99 rose from 1.06. A pack costs a fifth round trip, for its own connection, which is at most 8% here. The rest is not explained. One phone in 27
was real, and a real phone's wait includes its merge on a busy machine, so they may be all of the slowest 1%.

A fourth return is no smaller than a first, since no phone keeps the payloads of rows that left. If phones ever do, light phones must stop taking their list from a scout, which has
synced far more often than they have.

## Cost

With 50 returns a second, 100 of the 1,500 phones real, and the machine busy, the tool spent 11 ms a sync in the kernel, against 32 ms in its own code, where
checking lists and the real phones' merging led the profile. We did not separate the link's part of either.
