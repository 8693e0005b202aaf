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
