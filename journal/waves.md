# Waves and rises: a seventh of the gossip, with every share kept

**Overturns** "absolute values stay" in [tree-of-totals](tree-of-totals.md), for busy clusters of more than 21 edges.

## The problem

In the storm an edge among 1,000 was sent 1.43 MB/s, whatever its own load: 18 sibling vectors of nearly 40,000 totals, every 0.8 s. The target was 0.3.

By calculation, a key's rise in a round is a Poisson draw of about 1.5, 2.9 and 4.3 bits at the three levels. That is 325 KB/s with a perfect guess of each rate, so no
encoding alone would do. Those bits grow only with the logarithm of the time between reports. So report less often, and win the lag back by not waiting at each level.

## Four designs

- **Rises:** each total is coded against a guess of its rise (`tree/rises.rs`).
- **Waves:** every 2 s all levels report, each as soon as its children have (`tree/waves.rs`).
- **Both,** which is shipped.
- **The root down:** one edge of each subtree gathers it every round and sends down the sum of all else. The others get their siblings every 15 s, or every round once that sum stops.
  It was a prototype, with no failover of gatherers, and its sum was neither stored nor dated.

The commit "Try three other designs for gossip" has them all. Each column is one run of `driftwood-lab gossip --edges 300 --campaigns 8000 --scale 0.2 --seconds 6`: a fifth of the keys,
at about their full rates. Bytes and lags are exact for the seed. CPU times are from a busy machine, and were not repeated.

| | Rounds | Rises | Waves | Both | Root down |
|---|---|---|---|---|---|
| Storm, KB/s: mean; busiest | 301; 345 | 93; 129 | 155; 190 | 68; 106 | 62; 305 |
| After every key's rate has changed | 297 | 106 | 156 | 80 | 65 |
| After a tenth have crashed | 304 | 120 | 182 | 96 | 100 |
| After a split on top of that | 247 | 155 | 207 | 147 | 217 |
| The core's CPU in the storm, ms/s | 9.3 | 13.2 | 7.2 | 10.0 | 5.5 |
| Written, KB/s | 455 | 455 | 309 | 309 | 164 |
| Lag, s: median; latest | 2.7; 3.1 | 2.7; 3.1 | 1.1; 2.1 | 1.1; 2.1 | 2.4; 3.1 |
| The latest, in the crash; the split | 5.3; 6.9 | 5.3; 6.9 | 4.8; 7.1 | 4.8; 7.1 | over 17; over 19 |
| One side's edges whose count rose by just one more impression | 95% | 95% | 100% | 100% | **4%** |
| Exact after healing, s | 2.9 | 2.9 | 2.4 | 2.4 | 4.7 |

Sending the root down is the cheapest in CPU, and failover would mend its lag. But its sum has up to 15 s of the far side's counts that no share on this side has,
and it hides as many later ones until the split heals. That is [an old bug](bugs/sum-that-outlived-its-shares.md) again. We did not find out why rounds gave 95%. Contacts that are found late would explain it.

Rises cost the CPU that waves save. We took the bytes, since waves alone miss the target. [scale.md](../docs/operating/scale.md#gossip-in-a-storm) has the figures at 1,000 edges.

## What it costs

- Six bytes a key for each stream, which is 5 MB among 1,000 edges, by calculation.
- Keys that are not small integers, such as a day's, get waves but not rises.
- An update under a total that has overtaken its reports waits for a wave, and not a round.
- Clusters of up to 21 edges use neither. A wave would only make their totals later, and rises would cost them CPU.

## A wrong guess

That an edge is busy if it receives many totals. The six edges of the last subtree among 300 have three siblings and dozens of watchers, and went on sending plain totals.
What an edge sends now counts too. The table is from before that.

## Real processes

`driftwood-lab load workloads/scale/split-storm.toml --history-steps 200` **failed** on five cores that compilers shared. Its 105 edges stopped finishing syncs after about 12 s, before the split,
and 30 answers were wrong, all in lists that were called not current. `b61d631c`, which has no waves, collapsed in the same way after about 30 s, with wrong answers too. One run of each, under different
outside load, cannot say whether waves hasten that. They could, since a late wave adds reports at its deadlines. So an edge that runs late now sits waves out. That load has not been repeated since.

With `--edges 30`, on three cores, it passed: 8,000 returns through the split, with nothing wrong, lost or doubled, and 200 KB/s of gossip. The cores were still too few after healing, when syncs stalled
for 15 s. So its cap lag p99 was 15 s away from faults, and 0.7% of the impressions were past a cap.

A rolling upgrade of 30 edges from `b61d631c`, a third at a time under 90 returns a second, passed too. Both runs were from before late edges sat waves out.

## Ten times the rate

`driftwood-lab gossip --edges 294 --campaigns 8000 --scale 2 --seconds 4 --steady` gives a fifth of the keys the rates of `forty-million.toml`. The storm took 66 KB/s, and the latest total 3.2 s.
The ordinary peak, at 97 KB/s, then costs more than the storm. All 40,000 keys were not run at that rate. Nor were 10,000 edges, which would take 300 GB.
