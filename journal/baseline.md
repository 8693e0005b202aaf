# The baseline

The first complete version is commit `8e51242f2344`. Later versions are measured against it.

It passed the three runs that make it complete. Each finished every sync, with nothing wrong, lost, doubled or backward.
[checking-replies.md](checking-replies.md) has their other figures. They were taken on a busy 32-core Intel machine.

| `driftwood-lab load workloads/…` | Syncs | Syncs per CPU-second | Wait p99 | Cap lag p99 (target 5 s) |
|---|---|---|---|---|
| `storm.toml` | 30,120 | 118 | 1,644 ms | 1.6 s |
| `steady.toml` | 92,234 | 439 | 196 ms | 1.0 s |
| `storm.toml --scale 0.1 --edges 30` | 3,012 | 19 | 433 ms | 1.6 s |

Then `storm.toml` three times more, on a 32-core AMD EPYC machine of its own:

| Seed | Returns per CPU-second | Wait p50, p99 | Down, up | Edge memory | Cap lag p99 | Wrong answers |
|---|---|---|---|---|---|---|
| 77936 | 114 | 175, 2,763 ms | 1.84 MB, 13 KB | 260 MB | 2.4 s | 0 |
| 78260 | 106 | 778, 8,045 ms | 1.78 MB, 17 KB | 274 MB | 10.2 s | **1,348** |
| 78589 | 111 | 271, 2,462 ms | 1.98 MB, 13 KB | 263 MB | 2.2 s | 0 |

So the baseline only just carries the storm: its busiest edge is full. In the second run the host held the machine's cores back for
46 s in all, and that edge fell behind. We did not keep the text of the wrong answers; the cap lag points to lists older than 5 s.
[retry-storm.md](retry-storm.md) and [commits.md](commits.md) tell how overload made lists stale, and what cured it.
