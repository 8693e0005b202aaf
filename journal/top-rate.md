# The top rate, and the tails

**The target of 1,000 returns per CPU-second is missed.** At its top rate a storm gives 710 to 760 by the host, about 1.5 times `c662031f`. What improved is the slowest 1%, in a storm's first seconds and while a keeper is away.

## Method

`load` with `--real-phones 0 --history-steps 50 --idle 0 --witness-on-disk --seed 6101`, on EPYC machines of 32 cores that ran nothing else. Two loads ran side by side, on 16 cores each and one disk.
**Each figure is one run, and each table is from another host.** Hosts differ by 15%. Every answer was right.

## Against `c662031f`

Five edges of one core each: `driftwood-lab load workloads/storm.toml --edges 5 --real-phones 0 --history-steps 50 --idle 0 --witness-on-disk`, with seeds 9301 to 9303. `6b34b522` and `c662031f` ran in turn.

| Load; `--scale`, `--stretch` | Version | Syncs per CPU-second | Returns' wait p50, ms | p99, ms |
|---|---|---|---|---|
| 1,300 returns a second; 1.73, 0.667 | `6b34b522` | 758, 746, 743 | 93, 92, 94 | 285, 524, 365 |
| | `c662031f` | 556, 498, 499 | 27, 30, 29 | 211, 764, 333 |
| 165 a second; 0.22, 0.5 | `6b34b522` | 352, 395, 357 | 89, 86, 88 | 176, 178, 172 |
| | `c662031f` | 299, 269, 280 | 21, 22, 21 | 63, 70, 68 |
| `steady.toml`; 0.1, 0.1 | `6b34b522` | 664, 697, 674 | 107, 109, 107 | 201, 217, 237 |
| | `c662031f` | 577, 526, 546 | 35, 40, 39 | 73, 91, 98 |

In `mobile.toml` an edge took 246 MB, against 235.

## What does not raise the figure

`storm.toml` on five edges, for 15 s. The p99 is given for the whole run, and for its last 5 s.

| Returns a second | Variant | Per CPU-second | p50, ms | p99, ms |
|---|---|---|---|---|
| 1,600 | As it was | 763 | 82 | 250, 169 |
| 1,600 | A pack for every 64 answers, and not 16. So are all below | 760 | 83 | 229, 162 |
| 1,900 | | 748 | 84 | 292, 170 |
| 2,200 | | 735 | 90 | 332, 203 |
| 1,600 | Ticks of 50 ms, rests of 20, groups of 64 | 752 | 101 | 269, 190 |
| 1,600 | Ticks of 30 ms, rests of 20 | 736 | 73 | 195, 147 |
| 1,900 | Rests of 20 ms, groups of 64 | 692 | 93 | 443, 191 |

**A wrong guess.** We expected a higher rate or a longer tick to spread the fixed costs. From 1,600 on, the cost is all in the return itself: about 1,200 µs after the first seconds.

| Tried, at 1,700 a second on a slower host | Without | With | |
|---|---|---|---|
| mimalloc, for Rust and C alike | 656, in 168 MB | 682, in 188 MB | Not kept: `mobile.toml` may take no more memory |
| The same with huge pages | 642, in 167 MB | 696, in 209 MB | Not kept |

- **zlib-rs to deflate packs** left deflating at 22% of making one, against 27% on another machine. That is not worth a second library, with unsafe code.
- **A tail keeps its encoded removed dots** until another dies. They were 0.7% of the edges' time. Kept.
- **The handshake has nothing to drop.** It is X25519, P-256 and AES-128 in aws-lc, and issues no tickets.

## Where the time goes

`perf` of the five edges at 1,700 a second, with thin LTO, after the first 5 s.

| | % |
|---|---|
| `sendfile` | 13 |
| The handshake, with its packets | 13 |
| HTTP, the token, the request and its reply | 13 |
| Accepting, reading, closing, waiting, and the network's `malloc` | 14 |
| Links | 7 |
| Mates' batches, and their receipts | 12.5 |
| Commits | 7 |
| The sync's own batch, and its reply | 6.5 |
| Views | 3.5 |
| The rest of the core, half of it `malloc` | 10.5 |

Our own largest function is 2%. To reach 1,000, a fifth of all must go. The allocator and [fat LTO](network-threads.md) would each give about 5%, for memory and for build time. We did not try profile-guided optimisation.

## Packs

In the first 5 s an edge makes about 28 packs. With one for every 16 answers, the busiest edge was overloaded meanwhile.

| p99 of the first 5 s, ms | Every 16 answers | Every 64 |
|---|---|---|
| 1,600 a second | 529 | 266 |
| 1,900 | 908 | 429 |

A phone that waits for its pack gets an earlier one, which cost 0.3% of the bytes. So the gap now follows the load: eight packs a round, and 16 answers at the least. Under 160 answers a second nothing changes.

**They also retire together,** 30 s after a row has left, and each was then made at once, for want of a stopgap. In a crowd they are now renewed in turn from 26 s on.

| The worst 5 s after the first, and the whole run: p99, ms | | Per CPU-second |
|---|---|---|
| `c662031f` at 1,500 a second, for 60 s | 1,093, 798 | 466 |
| Beside it, without renewal, at 2,000 | 651, 415 | 710 |
| With it, at 1,800 for 40 s, on another host | 316, 308 | 757 |
| The same on a tmpfs | 273, 243 | 705 |

Those rows differ in rate and host, so they do not prove the gain. The other periods of the third are at 182 to 193 ms, but for the first, at 523. So **the top rate is about 1,600,** and only packs keep it from 1,900.

## One big edge

| `one-big-edge.toml`, returns a second | Cores | p50, ms | p99, ms |
|---|---|---|---|
| 2,000, for 40 s, without renewal | Two for each edge | 145 | 548; 220 to 256 in five periods of eight |
| 2,200, for 10 s | The same | 377 | 756 |
| 2,400, for 15 s | Twelve for all three | 76 | 283; 153 and 193 after the first 5 s |
| 3,000, for 20 s | The same | 690 | 1,009 |

The targets were 2,500 and 5,000. **A wrong guess:** 384 open syncs of 130 ms each make 2,950 a second, so we blamed admission. With its limits four times as high, 4,000 failed as before, and the core's thread was 86% busy. Doubling them on two cores was worse.
More needs decoding and packs off that thread. At 4,000 the load tool was late too.

## While a keeper is away

A roamer's totals wait until every earlier batch has a third disk. A batch went to a stand-in only once the live mate had answered. By then it was neither among the 64 newest exposed batches nor among the 64 oldest, which are all that a turn looks at. Up to 1,428 piled up.
In `cd117ca4` it goes at once, and a mate is suspected as soon as it has missed one batch's 450 ms. **That was taken out again.** With it, 102 simulated edges on round trips of 500 ms were not all current 20 s into a split, and without it they are.
We suppose that on such links every mate misses its 450 ms. So no row below is of the code that was kept, which has only the second change.

A restarted edge kept every sync for up to 1.5 s, until it knew what it had missed. Once 100 wait, it now sends them elsewhere.

| At 1,500 a second: p99, ms | During | After | Whole run |
|---|---|---|---|
| `edge-killed.toml`, with neither, on a host that was short of CPU | 2,494 | 5,181 | 4,043 |
| Beside it, with both | 1,548 | 1,046 | 1,362 |
| `edge-paused.toml`, with neither, on that host | 3,985 | 1,697 | 3,600 |
| Beside it, with both | 2,193 | 1,155 | 2,103 |
| `edge-killed.toml` on a quiet host, with only the first | 828 | 1,885 | 1,500 |
| Beside it, with both | 833 | 673 | **742** |

The targets, 500 and 1,000, are missed. What is left:

- Nobody knows of a death for 450 ms, though a killed edge's connections are reset at once.
- Edges were up to 700 ms late when a pact began, on the busy host. We suppose that they folded their 3,600 batches in one turn.
- A phone gives a paused edge 1 s for its handshake, so no run can meet the second target. Less would cut off slow links, and phones that wait for admission.

## `mobile.toml` is still worse

With one load tool for both builds, at 0.4 of its size:

| | Memory, MB | Of it the program's pages | A first return, KB |
|---|---|---|---|
| `c662031f` | 235 | 33 | 1,752 |
| Now | 246, 247 | 37 | 1,757 |
| `MALLOC_ARENA_MAX=2` | 240 | | |
| `MALLOC_MMAP_THRESHOLD_` of 1 MB | 242 | | |
| Both | 238 | | |

The sockets are level. The program has grown by 4 MB, and the rest is heap: the links' thread has an arena of its own. The settings cost 2 to 4% of the CPU here, and two arenas would be shared by eight threads, so neither was kept. We did not trace the 5 KB.

## A short run can fail

Two runs of 15 s at 1,700 a second failed the lab's checks, as did two of three at 4,000 and more. We read the findings of one of the latter: syncs that were due in the first 0.6 s had ended not current.
**Not confirmed:** their history took 8 s, and for 10 s after its start a keeper that is asked about a batch which it lacks takes itself to be behind. A link's window starts at 128 KB, so a sudden storm brings such questions. The runs of 40 s passed, and so did those of `tails/`.
