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

The same command and method, with `99c08da`. Every run passed.

| Each run, and the **median** | Before, `33c14bf` | After, `99c08da` | Change |
|---|---|---|---|
| Returns per CPU-second | 280, 273, 273: **273** | 416, 411, 418: **416** | +52% |
| A return's wait, p99, ms (under 250) | 106, 108, 110: **108** | 177, 172, 173: **173** | +61% |
| The same, p50 | 48, 49, 49: **49** | 77, 76, 76: **76** | +57% |
| An install's wait, p99, ms | 115, 126, 122: **122** | 141, 145, 151: **145** | +19% |
| Down, MB a return | 1.79, 1.79, 1.79: **1.79** | 1.73, 1.73, 1.73: **1.73** | -3% |
| Up, KB a return | 10.5, 10.5, 10.5: **10.5** | 10.6, 10.6, 10.6: **10.6** | +1% |
| An edge's peak memory, MB | 124, 124, 125: **124** | 123, 128, 125: **125** | +1% |
| Gossip, KB/s to an edge | 66.3, 66.3, 66.1: **66.3** | 64.7, 63.6, 64.4: **64.4** | -3% |
| Cap lag p99, s (under 5) | 1.01, 1.00, 1.05: **1.01** | 1.04, 1.11, 1.05: **1.05** | +4% |

The losses of over 5% are the two waits, and both are as they were at `59f87a1`. Two more series gave 411 returns per CPU-second and a p99 of 174 ms at `3b4591e`, and 401 and 176 ms at `95b5402`. The installs' p99 was 112 and 151 ms in those, so it varies much.
This storm has five edges. So it does not show the further round trip that a carried batch now takes among more than nine, nor [the totals that a large cluster now stores](sum-that-outlived-its-shares.md).
