# A cap once seemed to take 32 s to spread among 1,000 edges

**How it showed.** In an independent review's run on 126 machines, at `f6d1824`, the slowest 1% of caps away from faults took 32 s. We have its report, and not its records.

**What one machine shows.** Among 1,000 processes the same figure was 3.3 to 3.5 s, in five runs of `split-light.toml`. The simulator agrees at the full rate.

**What the report shows.** Removals had the very same figure, 32 s, where they usually take 0.6 s. Edits and totals travel by different messages and timers, so a slow tree would not do that.
Both clocks stop when the *last* edge's change stream delivers the removal. So one stream that was silent once, for half a minute outside the declared faults, gives both figures. The run had no wrong answer,
though each edge's counters were read every 2 s and judged by the five seconds. That edge therefore served nothing stale: it refused reads, or its observer was away.

**Not known:** which of those two it was. Forty-seven edges lost power in that run, and an edge that catches up refuses reads. So it stays among [the known issues](../../docs/known-issues.md), with no test that fails.
