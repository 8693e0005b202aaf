# What the fixes cost

`33c14bf` is before the fixes in this folder, and `3765a90` has all but the last few. They ran alternately, three times each, on a 32-core EPYC virtual machine that ran nothing else.
[Packs](../packs.md) came between the two, and each commit ran its own load tool. So a second series compares `59f87a1`, which brought packs and the first few fixes, with `3765a90`.
**The fixes after packs cost nothing that these runs can tell from noise, but for 2% more gossip.** Compare only within a series.

```sh
cargo build --release --workspace
target/release/driftwood-lab load workloads/storm.toml --seed 9101 --json
```

| Each run, and the **median** | Before, `33c14bf` | After, `3765a90` | Change | Packs, `59f87a1` | After, `3765a90` | Change |
|---|---|---|---|---|---|---|
| Returns per CPU-second | 236, 259, 242: **242** | 361, 361, 408: **361** | +49% | 395, 369, 373: **373** | 368, 400, 396: **396** | +6% |
| A return's wait, p99, ms (under 250) | 120, 111, 114: **114** | 183, 180, 173: **180** | +58% | 176, 184, 181: **181** | 178, 177, 174: **177** | -2% |
| The same, p50 | 54, 50, 52: **52** | 79, 79, 76: **79** | +51% | 77, 78, 78: **78** | 79, 77, 76: **77** | -2% |
| An install's wait, p99, ms | 138, 134, 127: **134** | 169, 146, 120: **146** | +8% | 161, 138, 153: **153** | 153, 141, 153: **153** | 0% |
| Down, MB a return | 1.79, 1.79, 1.79: **1.79** | 1.73, 1.73, 1.73: **1.73** | -3% | 1.80, 1.80, 1.80: **1.80** | 1.73, 1.73, 1.73: **1.73** | -4% |
| Up, KB a return | 10.5, 10.5, 10.5: **10.5** | 10.6, 10.6, 10.6: **10.6** | +1% | 10.6, 10.6, 10.6: **10.6** | 10.6, 10.6, 10.6: **10.6** | 0% |
| An edge's peak memory, MB | 124, 124, 124: **124** | 126, 124, 125: **125** | +1% | 130, 127, 127: **127** | 126, 121, 126: **126** | -1% |
| Gossip, KB/s to an edge | 65.9, 65.7, 66.5: **65.9** | 65.1, 64.7, 63.6: **64.7** | -2% | 63.0, 62.9, 63.3: **63.0** | 64.4, 64.5, 64.5: **64.5** | +2% |
| Cap lag p99, s (under 5) | 0.94, 0.90, 1.07: **0.94** | 1.05, 1.04, 0.97: **1.04** | +11% | 1.10, 1.10, 1.05: **1.10** | 1.10, 1.09, 1.09: **1.09** | -1% |

Every run passed, with no wrong answer, and no impression lost or doubled.

**Returns wait longer,** and already did at `59f87a1`. The likely cause is not a fix: that commit also put an edge's [turns 40 ms apart](../write-path.md), not 20, to save CPU.
A sync waits for three to five turns, which fits the 67 ms more at p99. A pack also needs a connection of its own. This is a reading of the code: we did not measure either alone.

In the first series, cap lag and the installs' p99 rose by over 5% too, but their ranges overlap, so these runs cannot tell that from noise. An edge now also keeps 57 MB of packs on its disk, beside the same 32 MB as before.

## The final runtime

The same command and method, with `3e1ed4f`. The second series shows what the fixes after `99c08da` cost. Every run passed.

| Each run, and the **median** | Before, `33c14bf` | After, `3e1ed4f` | Change | `99c08da` | `3e1ed4f` | Change |
|---|---|---|---|---|---|---|
| Returns per CPU-second | 302, 279, 273: **279** | 392, 378, 399: **392** | +41% | 441, 404, 397: **404** | 414, 399, 394: **399** | -1% |
| A return's wait, p99, ms (under 250) | 104, 109, 109: **109** | 177, 176, 175: **176** | +62% | 172, 175, 175: **175** | 173, 180, 177: **177** | +1% |
| The same, p50 | 47, 49, 49: **49** | 78, 78, 77: **78** | +59% | 76, 77, 77: **77** | 76, 77, 77: **77** | +1% |
| An install's wait, p99, ms | 117, 134, 139: **134** | 137, 135, 138: **137** | +2% | 129, 160, 145: **145** | 124, 121, 137: **124** | -15% |
| Down, MB a return | 1.79, 1.79, 1.79: **1.79** | 1.73, 1.73, 1.73: **1.73** | -3% | 1.73, 1.73, 1.73: **1.73** | 1.73, 1.73, 1.73: **1.73** | 0% |
| Up, KB a return | 10.5, 10.5, 10.5: **10.5** | 10.6, 10.6, 10.6: **10.6** | +1% | 10.6, 10.6, 10.6: **10.6** | 10.6, 10.6, 10.6: **10.6** | 0% |
| An edge's peak memory, MB | 124, 125, 124: **124** | 129, 123, 129: **129** | +4% | 126, 123, 123: **123** | 129, 129, 133: **129** | +5% |
| Gossip, KB/s to an edge | 65.7, 67.1, 66.3: **66.3** | 63.8, 64.7, 64.1: **64.1** | -3% | 63.8, 64.7, 64.7: **64.7** | 63.8, 64.0, 64.6: **64.0** | -1% |
| Cap lag p99, s (under 5) | 0.97, 0.99, 1.04: **0.99** | 1.06, 1.14, 1.02: **1.06** | +7% | 1.05, 1.03, 1.11: **1.05** | 1.12, 1.04, 1.00: **1.04** | -1% |

A return's two waits are as they were at `59f87a1`. Cap lag's ranges overlap. Peak memory rose by 5.4% in the second series, whose ranges do not overlap, and we cannot name a fix for that.
None of those fixes keeps more than a few bytes without a fault, and `3e1ed4f` took from 123 to 133 MB over its six runs.
Earlier series gave 411 returns per CPU-second and a p99 of 174 ms at `3b4591e`, 401 and 176 ms at `95b5402`, and 416 and 173 ms at `99c08da`. The installs' p99 was 112, 151 and 145 ms in those, so it varies much.
This storm has five edges. So it does not show the further round trip that a carried batch now takes among more than nine, nor [the totals that a large cluster now stores](sum-that-outlived-its-shares.md).

## Since `2c0f1acd`

`driftwood-lab load workloads/storm.toml` on 32 cores, three runs of each commit in turns. Each figure is the median, with the range. Every count was exact.

| | `2c0f1acd` | `e2fb1eb6`, with the worst 60 fixed |
|---|--:|--:|
| Syncs per CPU-second | 435 (432 to 447) | 415 (385 to 444) |
| A return, median | 27.0 ms | 27.2 ms |
| A return, 99th percentile | 163 ms | 173 ms |

Gossip and memory did not change.

A later series, by the same method. No answer was wrong, and no sync was retried.

| | `2c0f1acd` | `de3b896b`, with all but seven of the 200 fixed |
|---|--:|--:|
| Syncs per CPU-second | 435 (423 to 445) | 399 (338 to 440) |
| A return, median | 23.9 ms | 24.2 ms |
| Gossip to an edge | 72 KB/s | 82 KB/s |
| An edge's peak memory | 150 MB | 154 MB |

The host was contended in the run of 338. Gossip rose in every run.
