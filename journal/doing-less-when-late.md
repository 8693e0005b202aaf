# Doing less when late

**The problem.** With 30 ms of CPU a second each, 1,000 edges used 26 when calm. After a split they finished 1,167 of 4,108 syncs, and agreed after 69 s. They still stalled with shares and the search for orphans switched off.

## What was changed

| Change | Why | Gain by itself |
|---|---|---|
| **Dozing.** An edge with over eight members leaves hellos, reports and its own polls for up to 200 ms while no client waits. Messages are dated by their arrival. | Each woke the core, and an unfolded batch had it poll 40 times a second through a whole split. | At 1,000 edges, 26 to 24 ms/s and 29 to 23 turns, since waves kept waking it. |
| **Only busy edges take part in waves.** | A few busy edges had all others merge, derive and report again at each level. | 24 to 19 ms/s, 23 to 12 turns, 31 to 22 reports. The next two rows do nothing when calm. |
| **Patience comes with the first delay.** | It came a round later, and only for later hellos. By reading: one long delay ended every link, and the edge then asked a mate for every subtree's whole totals. | Not measured alone. Links revived 0.2 times a second in a healing, where it had been 2.1. |
| **A slow edge takes a roll call one question at a time,** and rests by the size of the answers. | Under load every bucket differs, so an answer is nearly whole vectors. | In the simulation, totals were 10.1 s late in a healing when it rested by its delay alone, and 6.6 s with the size too. That step included the next row. |
| **A slow edge repeats its news to about six links a round,** and lets word of far silences settle before it stores it. | While edges are late some edit is always on its way, so every digest differs, and every hello drew news. | In a healing, 9.4 to 7.1 news a second, and 22 to 15 KB/s of stored notes. |

**Tried and dropped:** leaving a split's byte for each seat out of hellos while it stays the same. It saved 30% of their bytes in a split in two, 58% in ten, none in a healing, and no CPU that we could see. It needed a new field and a feature.

**Not tried:** one connection for both directions of a link, which would end heartbeats and halve handshakes. The network's thread, with the load tool's relay, is now 8 of the 19 ms.

## Every run

All on 32 cores that ran nothing else, one run each, with counters compiled in. "Off" means that shares and the orphans' roll calls were switched off, before they were deleted.

| Build | `split-light.toml` | Syncs | Wrong; backward | CPU-s | Agreed after, s |
|---|---|---|---|---|---|
| Dozing; off | 1,000 edges, seed 6101, 20 steps of history | Stopped at 140 s by our time limit | not read | | |
| All but the last row; off | 1,000, seed 6102 | all | **215**; 0 | 4,534 | 28.9 |
| All; off | 1,000, seed 6104 | all | **43**; 0 | 4,598 | 24.9 |
| All; off | 500, seed 6105 | all | 0; 0 | 2,084 | 18.8 |
| All, with shares | 200 on five cores, seed 6106 | Paused for 20 s at the healing. Stopped at 150 s by our time limit | 0 until then | | |

`split-storm.toml` on five cores passed (seed 6103, the second build), and agreed after 2.2 s. One run of 200 edges on a busy machine never left its history.

With shares deleted and no counters, at `1ca1b27b`, four loads ran side by side on eight cores each. All passed, with no wrong answer or backward read.

| Load | Seeds | CPU-s | Agreed after, s |
|---|---|---|---|
| `split-light.toml --scale 0.2 --edge-cores 5` | 6110; 6111; 6112 | 518; 503; 507 | 15.2; 13.1; 15.1 |
| `split-storm.toml --edge-cores 5` | 6113; 6114 | 288; 296 | 0.7; 0.8 |

That build was not run with 500 or 1,000 edges. The saved edit that seemed to stay on one disk of a starved edge is still not traced.

The 43 came over 10 s after the ten-way split had healed. Those that we read in both runs were counters that lacked counts, and the tool allows 15 s. At 1,000 edges syncs still pause for 5 to 15 s at the start of a split and at each healing, while the cores are full.
At 500 edges a roll call that began in the ten-way split ran at its healing.

## The backward reads

By reading, the load tool made them. It took a list that it had just found too old to hold every edit up to its floor, and so called each later list with one of those edits a step back. It now trusts such a list only as far as the last agreement, and prints findings of each kind.
No run above had a stale list or a backward read, by either rule. So the 7,850 of the failed run are explained, but were not read one by one.

## The test

`driftwood-lab gossip --edges 66 --campaigns 4000 --scale 0.4 --starved 24` prices work in place of timing it.

| | `c662031f` | Now |
|---|---|---|
| Turns a second: calm; split | 15.3; 21.8 | 8.6; 11.2 |
| Work, ms/s: calm; split | 13.1; 15.7 | 11.4; 13.4 |
| The latest total in the healing, s | 9.0 | 6.6 |
| Three roll calls, s; exact after a further | 53; 13.2 | 42; 2.6 |

`c662031f` fails the test on its work. It does not stall there, since prices by the byte leave out what finding shares cost. With 18 ms, and before the last two changes, the roll calls did not end in 120 s.

## Wrong guesses

- That dozing alone would halve the turns. Waves were running at 15 returns a second.
- That large hellos cost much.

## With the deletions merged

`9b851b59` ran `split-light.toml` on a quiet machine of 32 cores, once for each seed, with 420 s allowed.

| Edges, seed | Result |
|---|---|
| 500, 77120945 | Passed, in 328 s. All 2,026 syncs finished, with no wrong answer. 1,662 CPU-seconds, and agreement 18.4 s after the last fault. Returns waited 182 ms at the median, and 71 s at the 99th percentile |
| 1,000, 60418273 and 31950662 | Neither ended in 420 s, and their progress was not kept. So they are neither passes nor stalls. Allow about 850 s |
