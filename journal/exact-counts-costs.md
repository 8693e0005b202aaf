# What exact counts cost

The redesign of counting changed the path of every return, so we timed it against the release, `9cbd458`.
**CPU, median wait and memory are within the noise. The slowest 1% wait about 7% longer, and edges gossip about 6% more.** The one run under faults gave no result.

## All the steps together

`driftwood-lab load workloads/storm.toml --edges 5 --scale 1.6 --idle 1 --seed S --json`, with 71401, 71402 and 71403: 800 returns a second.
The commits ran in turn, each with its own load tool and no warm-up, on a quiet 32-core EPYC. Each cell has the three runs.

| | `9cbd458` | `7fd32ac0` |
|---|---|---|
| Returns per CPU-second | 457.4, 447.0, 479.0 | 451.6, 447.6, 456.5 |
| Wait p50, ms | 82.2, 82.9, 81.2 | 82.6, 82.3, 82.7 |
| Wait p99, ms | 192, 191, 184 | 207, 205, 202 |
| Cap lag p99, ms | 1,035, 964, 984 | 1,026, 1,089, 1,004 |
| Edge memory, MB | 131, 133, 143 | 130, 133, 138 |
| Gossip, KB/s an edge | 69.0, 70.8, 71.4 | 74.7, 75.2, 76.3 |
| Ledger bytes per phone | 40.7, 40.3, 40.5 | 40.4, 40.6, 40.6 |
| Down, MB | 1.730, 1.779, 1.716 | 1.729, 1.781, 1.717 |
| Up, bytes | 10,652, 10,643, 10,653 | 10,642, 10,636, 10,644 |

All six runs exited 0, with no wrong answer, nothing lost or doubled, and no backward read.
For wait p99 and gossip, each new run is worse than each old one, and the medians differ by more than the old range. We have not looked for the cause of either.
Changes after `7fd32ac0` are not measured. They include sending devices the safe levels of sets, and a new price for a lookup at a keeper.

The figures that these replace in the manual were of `9cbd458` with seed 48213377: 439, 428 and 459 per CPU-second, p50 84, 85 and 83 ms, and p99 189, 195 and 187 ms.

## Under faults: no result

`storm-with-faults.toml` lasts 300 s, and each load was given 240 s. So `7fd32ac0` played its first 170 s, at the same rate (42,500 returns, 170 installs, and the faults up to `old_disk`), with `--idle 1 --seed 71404`.
**The time limit ended it before it printed a report**, so its answers and its time to agree are unknown. It had used about 2,200 CPU-seconds, the tool's included.
Its error output ended in a backtrace through `load::run`, whose message was not kept. We do not know whether 70 s was too little to set up and settle, or something was stuck.
It was not run again, nor at `9cbd458`. The whole file should be played with a longer limit.

## Step by step

An earlier series: `storm.toml` cut to 30 s at 500 returns a second, with 13,500 phones that never roam and 1,500 that always do, on a quiet 32-core EPYC.
The seeds were 71300 to 71302, with the commits in turn in each round. Waits are in ms.

| Commit (each includes those above) | Returns per CPU-second | At home, p50 | At home, p99 | Roamers, p50 | Roamers, p99 | Edge memory, MB |
|---|---|---|---|---|---|---|
| `9cbd458` | 454, 423, - | 74, 75, - | 177, 176, - | 93, 94, - | 188, 209, - | 132, 133, - |
| `0af6d52`: the resumed sync, tokens, dialling | 441, 427, 432 | 74, 76, 75 | 173, 170, 171 | 92, 94, 94 | 184, 220, 196 | 126, 126, 125 |
| `9f6d233`: only keepers count; an edge's own adds | 410, 428, 469 | 76, 75, 73 | 181, 184, 170 | 92, 92, 92 | 209, 208, 195 | 126, 128, 128 |
| `1edcf3c`: tables in pages; whole writes | 454, 495, 436 | 73, 74, 74 | 166, 168, 182 | 89, 91, 95 | 188, 191, 197 | 133, 132, 130 |
| `ad36d8a`: totals on three disks | 461, 460, 431 | 74, 74, 74 | 183, 174, 180 | 96, 94, 100 | 210, 205, 211 | 129, 127, 129 |

No answer was wrong in any. In the third run of `9cbd458` the host kept the machine waiting for 1,162 CPU-seconds, waits reached 149 s and the tool exited 1, so it has no figures.
Bytes each way, gossip (60 to 62 KB/s), cap lag p99 (0.9 to 1.1 s) and ledger bytes per phone (40.2 to 40.6) did not differ. We claim no gain or loss for any one step.
Forks, seals and the search for lost totals landed later, and are only in the first table. The two series differ in rate too, so they do not show that those steps caused its longer tail or its gossip.

## Catching up on a slow disk

With 1.7 s for each `fsync`, a wiped edge with 40,000 campaigns was ready after 48.6 to 48.8 s in twelve runs at `2b29023d` (and 52 s in one that also read the rows), against 37.6 to 48.7 s in seven at `9cbd458`.
The cause is probably that its 9 MB of rows now come in two pages.

The fault case misses its 70 s, and is an expected failure. **Wrong guess:** we first blamed a busy machine, since it passed by itself. But the suite plays it on a tmpfs, where the witness is synced with every commit, so each takes 3.4 s.
There `9cbd458` was ready after 66.7 s and `f8a35fed` after 79.4 s, in one run each. The first answer comes as a page, and the tables are whole only 50 s in, against 19 s.
To skip the `fsync` of a witness in memory would probably pass the case, and leave the extra round trips.
