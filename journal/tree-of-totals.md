# The tree of totals at 1,000 edges

**Partly overturned** by [waves](waves.md): a busy cluster reports every 2 s, and codes totals by their rises.

**Confirms** the starting design's tree against a column for each ledger, by measurement. **Overturns** our own first way of merging and
storing it. All figures are ours unless they say otherwise. Bytes and lags come from `driftwood-lab gossip --seconds 4`, which runs the shipped
cores on a virtual clock at the full 6,700 returns a second, and are exact for its seed. CPU times were taken on a busy machine.

## The tree, or a column for each ledger

The columns need no code of their own: they are a tree whose fan-out is at least the number of ledgers (`--fan-out 999`).

| Received by an edge | 30: tree | columns | 300: tree | columns | 1,000: tree |
|---|---|---|---|---|---|
| Storm, KB/s | 666 | 1,010 | 1,247 | **6,603** | 1,419 |
| Ordinary peak, KB/s | 74 | 85 | 83 | 152 | 92 |
| Idle, KB/s | 0.9 | 1.2 | 1.8 | **11.0** | 2.3 |
| The core's CPU in the storm, ms/s | 160 | 167 | 49 | 107 | 37 |
| The latest total, s | 2.2 | 1.6 | 3.2 | 1.6 | 3.1 |
| The latest edit, s | 0.20 | 0.14 | 0.26 | 0.14 | 0.26 |

The columns halve the lag, which was under 5 s anyway, and break two budgets at 300 edges. We did not run them at 1,000: their vectors alone would
take 60 GB. The starting design calculated 1.1 and 1.4 MB/s for the tree, and 6.8 for the columns at 300. That was close.

## What it cost as first written

A report was merged when it came, climbed to the root, ran through both replicas' views, and was appended to a log as it was. An edge among 1,000
has 18 siblings, and in a storm nearly every total changes in every one of them. By calculation that is 18 passes a round over the views,
and 2 MB/s of log on each edge. We did not run it at that size. What changed:

- **Reports wait for the round.** They are merged together, and the levels above, the views and the disk are paid once. It costs one more round of lag.
  An edge with few siblings merges as soon as it has a report for each, so a small cluster pays nothing.
- **Only the siblings' sum is logged,** as differences. Logging the root would have been simpler, and keeps reads from going backward too. But after a
  restart the stored root stands above the stale siblings, and an edge that is then cut off would see its own counts swallowed. The root less the edge's
  own ledgers is no lower bound, since a root that was heard may hold more of those ledgers than the edge does. So the sum is taken from the siblings.
- **Siblings are stored at leisure,** 16 KB a round, and at once the first time that they have anything. If a ledger loses all three disks, *and* every edge
  that holds its vector restarts within about 90 s, then the sum remembers counts that no leaf does. They stay counted, but hide as many later ones.
- **A bit for each key, and four widths for the numbers,** chosen for each list. Absolute values stay. Differences would be smaller, but a watcher may be ahead of
  its reporter, and must then not add them.
- **Vectors are 32 bits** until a total needs more, and only those that are reported keep the times of their changes.

An edge among 1,000 now writes 330 KB/s in the storm, its batches included.

We later gave up both the sum and the leisure, because [they hid counts](bugs/sum-that-outlived-its-shares.md). Reports are logged as they come, once a round.

## A wait that went all around the cluster

The first run of the simulator showed totals 7.2 s late at only 30 edges. Totals leave an edge only once its batches are safe. A keeper's answer to a carrier has
totals in it, and it is also what makes the carrier's batch safe. So A's answer waited for a batch that A was carrying, whose answer waited at B for one that B had
taken a moment later, and so on, until reports expired unsent. It needs about one roaming phone for each trip between edges, which no small run had.
A carried batch is in no total until a keeper has it too, so totals no longer wait for those. The same run then gave 2.2 s.

## Wrong guesses

- We expected to merge an entry in 4 ns. With 66 processes on one machine it took about 50: a round finds every vector cold, and the misses did not overlap.
  A vector is now read through once before it is used. We have no clean timing of that change alone.
- We expected the bytes to be the cost. In real processes at a light load it is the packets: see [a-thousand-edges](a-thousand-edges.md).
