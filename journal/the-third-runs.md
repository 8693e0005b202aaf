# The third runs at full size

**Every target of this round's work on speed was missed, and no run passed.** No run doubled an impression, went backward, or called a wrong list current. None lost one where that could be judged.
[The questions](many-machines.md#questions-for-the-third-runs) were written down first. [The earlier runs](where-the-time-goes.md) say how the limit of 650 µs a return is counted.

| | Before | Target | After |
|---|---|---|---|
| Edges' CPU for a return among 300, before any fault | 3.0 ms at half the target | 1.3 ms | 3.3 ms at a quarter |
| The share of the target that 300 edges pass, with faults | a tenth, at `6ed731f9` | a half | A quarter fails, but only for "current". A tenth was not run again |
| 1,000 edges: current away from faults; agreement after the last sync | 100% when calm, but not for 25 s after a power cut; 1.3 s | 99%; 30 s | 99% when calm, but not for 30 s after it; 1.4 s |
| Five edges, against `cd8b256e` | | 1.5 times | [1.15 times](../docs/reference/performance.md#a-return), with 30 MB more and a median wait 11 ms longer |
| p99 while an edge is killed; paused | 855; 1,682 ms | 400; 1,000 | 867; 1,287 |

`steady.toml` was to get no worse. Its CPU is level, but its median wait rose from 72 to 86 ms, and its p99 from 130 to 155. `mobile.toml` did not end within the time that we gave it, for either commit.

## Method

Each run was made once, on 100 virtual machines of eight cores, 40 ms apart, with an edge's neighbours on other machines. Each edge had its data and witness on a disk that dropped unsynced writes in a power cut, and one `driftwood-lab attach` beside it, on another disk.
A machine's tools shared four of its cores. Each edge's status was read every 2 s, and the edges of ten machines were profiled for 8 s at a time. The edges of P to V were built without LTO, but for those of `33facc9d`.

300 edges played `scale/forty-million-short.toml`: edge 2 is destroyed at 50 s, ten machines lose power from 90 to 110 s, and a third are cut off from 150 to 180 s. 1,000 played the first 180 s of `scale/machines.toml`, with that power cut from 55 to 75 s, and that split from 115 to 145 s.
We held three sets of machines, one after another. **Compare only within a set:** the hosts changed more than the code did.

## The table

| | M | N | P | Q | U | V |
|---|---|---|---|---|---|---|
| Set of machines; the share that hosts took | 1; 11% | 1; 7% | 2; 16% | 2; 16% | 3; 8% | 3; 8% |
| Edges' code | `33facc9d` | `33facc9d` | `6c2dc013` | `6c2dc013` | `ffce4bdf` | `ffce4bdf` |
| Edges; returns a second | 300; 33,500 | 1,000; 6,700 | 300; 33,500 | 1,000; 6,700 | 1,000; 6,700 | 300; 16,750 |
| Seed | 7301 | 7302 | 7303 | 7304 | 7305 | 7306 |
| Syncs finished; ended current | 97%; 2% | all; 60% | 87%; 1% | all; 31% | all; 56% | all; 52% |
| Edges current from 10 to 50 s | 0% | 100% | 0% | 64% | 99% | 98% |
| Syncs that no fault excuses for ending stale | 3,039,833 | 89,847 | 2,141,418 | 383,885 | 132,577 | 367,015 |
| Answers that were stale and said so; findings about the end | 765; 13 | 0; 0 | 1,573; 560 | 135; 1 | 0; 0 | 0; 0 |
| Last return: half of the machines; 90%; all, s | 168; 221; 245 | 180; 181; 181 | 245, when the tools stop | 180; 181; 190 | 180; 181; 181 | 125; 180; 213 |
| The least, which is the load's pace | 120 | 180 | 120 | 180 | 180 | 120 |
| Last sync, where 180 is the least | 188; 224; 245 | 180; 181; 181 | 245 | 183; 186; 193 | 180; 181; 181 | 198; 200; 215 |
| Agreement after the last fault, s | over 60 | 37, of which 35 are load | none | 50, likewise | 37, likewise | 38 |
| Until safe with a list: p50, ms; p99, s | 348; 118 | 124; 22 | 10,388; 153 | 200; 49 | 183; 24 | 210; 37 |
| A typical wait: in the tool; connecting; request; pack, ms | 25; 46; 337; 37 | 3; 4; 108; 9 | 8,881; 693; 776; 296 | 2; 5; 187; 10 | 2; 4; 170; 8 | 2; 43; 156; 9 |
| The slowest 1%: the same, s | 136; 2.2; 1.2; 1.8 | 13; 5.0; 2.1; 3.8 | 161; 3.8; 2.4; 1.1 | 14; 7.8; 2.8; 6.8 | 16; 4.8; 1.9; 3.0 | 46; 1.4; 1.2; 1.7 |
| Cap lag: p50; p99; p99 away from faults, s | 8.2; 36; 35 | 3.2; 40; 4.8 | 18; 93; 47 | 9.2; 38; 12 | 5.9; 45; 8.9 | 2.8; 27; 3.2 |
| An edge's CPU when calm, ms/s; turns a second | 343; 34 | 91; 48 | 397; 20 | 105; 19 | 86; 19 | 182; 20 |
| For a return, ms; over the limit | 3.0; 4.7 | 14; 21 | 3.5; 5.5 | 16; 24 | 13; 20 | 3.3; 5.0 |
| The core's thread: computing; in the kernel; on disk; waiting for a core, % | 15; 3; 8; 5 | 5; 1; 4; 1 | 17; 3; 7; 5 | 5; 1; 7; 3 | 4; 1; 4; 1 | 8; 1; 4; 1 |
| Sockets and links: computing; sending; waiting for a core, % | 10; 7; 10 | 2; 1; 1 | 10; 8; 15 | 2; 1; 4 | 2; 1; 1 | 6; 3; 1 |
| The tool beside it; machines idle, % | 49; 43 | 4; 64 | 42; 38 | 5; 52 | 4; 64 | 27; 65 |
| Lost; doubled | not judged; 0 | 0; 0 | not judged; 0 | 0; 0 | 0; 0 | 0; 0 |

The rest of an edge's time was spent waiting for work. In M and P, phones still synced when the counters were read. The lowest edge then lacked one and two impressions that had been called safe, and the highest none.

Three runs of 50 s, without faults and unchecked, were made on the second set, to tell the code from the machines.

| | R | S | T |
|---|---|---|---|
| Code and load | `33facc9d`, as P | `6c2dc013`, 300 edges at a quarter | `33facc9d`, as Q |
| Edges current from 10 to 50 s | 0%, as in P | 36% | 9%, against 64% in Q |
| An edge's CPU, ms/s | 409, against 396 | 189 | 110, against 105 |
| Copies to stand-ins, for an edge and second | 150, against 173 | 7 | 1.0, against 0.9 |

So the one gain that is shown at full size is T against Q: 1,000 edges on bad machines are current far more often. On good ones U is no better than N, and its waits and its caps are later. We take the waits to be [the tick of 64 ms](a-batch-among-many.md), which saved 60% of the turns but at most a tenth of the CPU.
Two fixes to "current" came after `ffce4bdf`. Both excuse less, so today's code may be current less often than U and V.

## Each change by itself

All but the last were measured on a crowded machine, and mostly once.

| Change | Gain |
|---|---|
| [Connections in groups](groups-of-connections.md) | 17% of the devices' thread |
| [Huge pages](huge-pages.md) | 1 to 10% of an edge |
| [Longer ticks, and a roamer's totals](a-batch-among-many.md) | A third of the commits; about 120 µs of 3,000 |
| [Totals in pages](what-gossip-costs.md) | A fifth to a third of gossip in a storm. A loss at the ordinary peak is not ruled out |
| [Replies and packs](cheaper-replies.md) | 1 to 3 points of an edge, and 15 with slices |
| [A slow keeper is left out](late-and-absent-keepers.md) | A simulated backlog drains in 20 to 30 s, in place of 73 to 113 |
| Fat LTO (`e039af4b`). **Not kept** | 730, 777 and 786 returns per CPU-second against 685, 777 and 735, in turn at 1,600 a second, for a build of 720 s in place of 236 |

## Why the last were last

A slower machine, and then a fault. In M the worst machine lost 62% of its time. Its edge 14 computed for 15% of it and waited for the disk for 29%. It received 1.2 of the 4 MB a second that it was owed, and its mates piled up 30,000 batches.
In N, U and V the slowest 1% waited in the tool for 13 to 46 s. We take those to be the phones of machines without power, which start late.

## What stands in the way

1. **No list is current for 25 to 30 s after many edges come back.** That alone fails N and U. Backlogs were about 1,000 batches and edges took 14% of a core, so it is waiting and not work.
   In U, 25 s after the restart, ten statuses still blamed a restarted edge's writes and 38 a carrier's batches. Each such source makes every edge's totals old, and a late carried batch does so for 5 s more. The last few of 1,000 decide.
   In V a repair's new layout, the power cut and a second layout followed each other, and no edge was current from 90 s until the split.
2. **At half of the target, slowness spreads.** An edge that straggles turns its phones away: in P the slowest tenth served 16 syncs a second, against 150 at the fastest. Those phones then roam, and each costs a carrier, a keeper and stand-ins. Links carried 5.9 MB/s of batches, against 3.0 on better machines.
   61 edges straggled, and four ledgers had three such keepers, which no excuse can pass by. [Two slow keepers](late-and-absent-keepers.md#what-is-left) still multiply copies five times.
3. **The profile is flat.** In M an edge's CPU was 54% the core, 35% devices' sockets and 11% links. The largest parts were the handshake, `sendfile`, HTTP, commits and other edges' offers, at 6 to 7% each. We found no step whose removal gives more than a few points, and the target needs 57% to go. These machines are also about 1.5 times slower than the one on which the limit was counted.
4. **An edge among 1,000 has a fixed cost of about 80 ms a second,** which seven returns do not spread. A quarter of it is totals, and the links' thread and commits are as much again.

## Wrong guesses

- That P was a regression, since its copies to stand-ins were six times M's. R showed the same for the old code on those machines.
- That the hosts take time in proportion to our load. They took 13 to 16% of the second set when its machines were half idle too.
- That the 25 s after a power cut came from watchers that return to a restarted edge too soon, and from its flood of copies. Both were cured, and U took 30.
- That eight changes could be measured side by side on one machine. Builds filled it, and most gains above are single noisy runs.
