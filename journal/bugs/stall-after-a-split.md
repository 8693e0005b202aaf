# A large cluster stalled after a split

**Found by** an independent check at scale: `driftwood-lab load workloads/scale/split-light.toml --seed 568769733 --scale 0.2 --edge-cores 5`. Once the first split healed, 200 edges finished no sync for 50 s.

**The cause** was a chain reaction at the barrier. Totals that had waited 450 ms for a third disk went to each watcher with their batches enclosed. The receiver could not tell which batches they rested on, so it exposed all that it carried, and after a split that is many.
It sent each to another stand-in every 450 ms, and its own totals were held meanwhile. Those then rested on its watchers, which did the same. Once a round trip took over 450 ms, each carrier made more than one new carrier, and the work kept round trips long.

**The fix.** Resting totals name the ledgers whose batches are short of three disks even with the receiver's, and the receiver exposes only those. As a rule it is the third disk, and exposes nothing. An earlier release names none, and is treated as before.
An edge also waits six times its own recent delay, up to 6 s, before it copies a batch again (`Links::detour_ms`).

| At 16 of the 200 edges, from 65 to 90 s; one run each | Before | With named ledgers |
|---|---|---|
| Batches sent to stand-ins | 7,426 | 33 |
| Bytes of batches sent | 84 MB | 1.4 MB |
| In all: syncs finished from 75 to 105 s | 0 | 171 |
| In all: wrong answers by 105 s | 72 | 0 |

**Wrong guesses.** We first blamed the snapshots of streams that late edges ended, and contacts that changed with each late hello. The counters showed one new stream, and hardly more gossip.

**Test.** `scripts/stand_ins.rs`: 60 edges with turns of 700 ms heal a split. They sent 7,314 copies of 60 batches, and still carried 400 after 40 s. With named ledgers they sent 120, and carried none after 22 s.

**Cost.** A few bytes in a resting message. At an edge with delays over 75 ms, a silent stand-in holds totals up for longer.

**A second stall.** Those runs were made before totals carried their shares. With shares, the same load finished one sync between 35 and 170 s, and gave 544 wrong answers. About 30% of the edges' CPU went to the shares of comparisons, which had no bound.
With that bound, one run went on through the split, paused for 15 s when it healed, and had finished 418 syncs by 105 s, with no wrong answer.

**Still open.** That run finished all 804 syncs, but failed: after the ten-way split healed, syncs paused for 25 s, and 25 reads lacked counts. Nothing was lost or doubled, and all agreed 48 s after the last fault. `9cbd458` passes. Two other runs ended during the history before the load, on 30 s of silence. The machine was busy, and we have not traced them. We have not run 1,000 edges.

## Four more runs, all failed

Each had its eight cores, while builds saturated the other cores of the same virtual machine.

| Build | What happened |
|---|---|
| `de3b896b` | No sync from 170 s on, 489 of 804 in all, 140 wrong answers, and no agreement. The host took about 10% of the edges' cores. |
| `de3b896b` | 15 syncs between 75 and 210 s, 346 wrong answers and 964 backward reads. All agreed after 22 s. |
| With the fix below | An edge did not get the history's edits in time, before the load. |
| The same | 140 of 800 returns, 239 wrong answers and 634 backward reads. None was lost or doubled, and all agreed after 51 s. It was already slow before the first fault. |

**One cause is fixed.** In a split each edge asks a watcher, once a round, for the shares that it remembers of silent siblings. For each node the watcher made a pass over all its shares, up to 262,000.
In the ten-way split that was 23% of the samples of a profile. With an index by node it is 6%. That costs up to 12 MB more. No test fails without the index, since only a clock could tell.

**It did not cure the stall.** The edges use about 90% of their cores when all is calm. After the healing, another 16% of the samples were in sending and hearing shares, and 7% in seeking orphaned totals.
The two backward reads that we looked at are one row, whose new insert reached the phones after the tool's limit. So they are stale lists, which were called not current. We have not read the others.
