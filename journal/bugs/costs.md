# What the fixes cost

`33c14bf` is before this round, and `3765a90` has its fixes but for the last few. They ran alternately, three times each, on a 32-core EPYC virtual machine that ran nothing else.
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

The same command and method, with `3b4591e`. Every run passed.

| Each run, and the **median** | Before, `33c14bf` | After, `3b4591e` | Change |
|---|---|---|---|
| Returns per CPU-second | 284, 284, 304: **284** | 370, 420, 411: **411** | +45% |
| A return's wait, p99, ms (under 250) | 107, 107, 102: **107** | 180, 174, 173: **174** | +63% |
| The same, p50 | 48, 48, 47: **48** | 78, 76, 77: **77** | +62% |
| An install's wait, p99, ms | 126, 137, 107: **126** | 125, 112, 106: **112** | -11% |
| Down, MB a return | 1.79, 1.79, 1.79: **1.79** | 1.73, 1.73, 1.73: **1.73** | -3% |
| Up, KB a return | 10.5, 10.5, 10.5: **10.5** | 10.6, 10.6, 10.6: **10.6** | +1% |
| An edge's peak memory, MB | 123, 125, 123: **123** | 123, 123, 127: **123** | 0% |
| Gossip, KB/s to an edge | 66.1, 66.6, 65.8: **66.1** | 64.6, 64.8, 64.0: **64.6** | -2% |
| Cap lag p99, s (under 5) | 0.99, 1.07, 1.05: **1.05** | 1.10, 1.10, 0.97: **1.10** | +4% |

The only loss of over 5% is the wait, which is as it was at `59f87a1`. This storm has five edges, so it does not show the further round trip that a carried batch now takes among more than nine.
