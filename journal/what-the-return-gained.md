# What the redesign of the return has gained so far

`9cbd458` against `aa2b0c94`, alternately, on a machine that ran nothing else: `load FILE --edges 5 --scale F --stretch 0.4 --idle 0 --seed 660271`. Two loads ran at a time, on 16 cores each.
The host kept the machine waiting during the first pair. Every answer was right.

| Returns a second (`F`) | | Per CPU-second | Wait p50, ms | p99, ms |
|---|---|---|---|---|
| 110 (0.088) | `9cbd458` | 129, 217, 213 | 86, 70, 71 | 382, 226, 241 |
| | `aa2b0c94` | 165, 194, 197 | 25, 22, 21 | 222, 175, 186 |
| 500 (0.4) | `9cbd458` | 324, 404, 390 | 79, 74, 73 | 221, 188, 191 |
| | `aa2b0c94` | 328, 403, 385 | 27, 25, 25 | 166, 138, 130 |
| 800 (0.64) | `9cbd458` | 293, 446, 428 | 7,553, 77, 78 | 11,870, 193, 198 |
| | `aa2b0c94` | 367, 441, 435 | 29, 25, 26 | 194, 151, 145 |
| 1,400 (1.12) | `aa2b0c94` | 553, 492, 488 | 26, 28, 28 | 195, 236, 298 |
| `churn.toml` (0.4) | `9cbd458` | -, 140, 128 | -, 47, 53 | -, 282, 325 |
| | `aa2b0c94` | 168, 152, 162 | 33, 35, 33 | 243, 276, 252 |

Every run of `steady.toml`, and one of `churn.toml`, was ended early, probably by our own limit of 90 s. An edge's peak memory rose by about 20 MB.

**The median wait is a third of what it was, and the CPU is level.** By their own measurements, healing and tagged messages cost 8%, [the short wait](redo-log.md) 12%, and [packs in columns](fewer-bytes.md) more to make.
[Counting](counting-in-cold-memory.md), [the network's threads](network-threads.md) and the log have only paid for those.

## What is left

One profile of `0e682cee` at 500 returns a second, as shares of all edges' CPU:

| | |
|---|---|
| The network's threads: TLS, HTTP, packs and links | 53% |
| Messages from other edges, with their counting and folding | 15% |
| The rest of a turn, with the views and replies | 13% |
| Commits | 10% |
| Taking requests | 4% |

An edge with a million rows starts in 11 s on a crowded machine. Publishing its view is 57% of that, and reading its tables 24%. Importing them took 42 s, with a flat profile. Neither has been worked on.
