# What healing, tagged messages and the later fixes cost a return

No speed work had begun, since wrong answers were still known. These runs are of `4dcc8f88`, with witnesses in memory.

## Without faults

`driftwood-lab load workloads/storm.toml --edges 5 --scale 1.6 --seed 6620419`, alternately, on a 32-core EPYC virtual machine that ran nothing else. Every answer was right.

| | `9cbd458` | `4dcc8f88` |
|---|---|---|
| Returns per CPU-second | 412, 390, 444 | 376, 379, 415 |
| Wait p50, ms | 86, 92, 83 | 90, 89, 86 |
| Wait p99, ms | 199, 4,809, 188 | 222, 220, 215 |
| Gossip to an edge, KB/s | 70, 70, 70 | 76, 75, 76 |
| An edge's memory, MB | 133, 137, 141 | 140, 144, 136 |

The median is 8% lower, and each pair was lost. Exact counts alone had cost no CPU. We did not profile it, or time the changes one by one. The host kept the machine waiting longest in the run of 4,809 ms.

## With faults

`storm-with-faults.toml --seed 71404`, built without LTO, on a shared machine. These are all the runs.

| Build | Load on 32 cores | Result |
|---|---|---|
| `4dcc8f88` | About 90, with tests on the edges' cores | Nothing was wrong, lost or doubled. But syncs stopped for 35 s, and waits reached 268 s. |
| `4dcc8f88` | About 85, with the edges at a higher priority | **Failed.** Seven reads of counts at edge 2 were stale, about 15 to 23 s after it returned from its power loss. Syncs all but stopped under packet loss and delay. We ended it at 200 s. |
| `4dcc8f88` | About 30, at that priority | Passed. Waits: p50 115 ms, p99 1.9 s. |
| `9cbd458` | The same, at the same time | Passed. Waits: p50 114 ms, p99 2.5 s. |

The overloaded runs had no control, so the release may or may not do the same. The pass does not clear the failure: an edge that is short of CPU answers reads with counts that it could know to be late.

## Tests that failed once

- Seed 66 of `every_promise_holds_on_links_where_messages_queue` failed at `4dcc8f88`: a carrier still held a batch 30 s after healing. It passes a few commits later, one of which sends a carried batch once where it went twice.
  No fix was aimed at it, and it may only play another history now. A carrier that lets go late is a known issue.
- `cluster retire --json` once printed a further line, which the test did not keep. We took it for advice that was given at the first refusal, and now give that after ten. The test now shows what was printed.
