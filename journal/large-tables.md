# A table of a million rows

All figures are ours, from five cores of a machine with a load of 20 to 160 and a busy disk, without link-time optimisation. Compare only within a table.

## The problem

A review had timed a large table's interfaces by hand. `driftwood-lab tables` now does, and [its first run](../docs/reference/performance.md#large-tables) was far from every target:
a start in 2 s, an import in 7 s, 1,000 and 7,700 inserts a second, 500 bytes a row, and Python's `rows` within twice SQLite's time. **None is met at this size.** Two gaps are narrower.

## The start

A start spent 31% on the API's view, 30% on deriving the devices' view, and 14% on encoding that. Decoding the tables was 4%. We had taken the first for "reading tables", since it ran inside their merge.
One edge with a million rows, until it listens, alternately:

| Each row adds to the last | Seconds | Gain by itself, by the medians |
|---|---|---|
| Before | 23.0, 20.8, 19.9 | |
| The devices' view takes its smallest table first | 19.5, 18.9, 19.0 | 1.09 |
| The API's view is derived after the tables are read, in that order too | 19.6, 18.3, 16.8 | 1.04, within the noise |
| The two are derived on two threads | 13.8, 15.3, 11.4 | 1.33 |

With the largest table first, a join puts out its rows in the order of the other side, and each misses the cache. We had hoped that the order would lower the peak of memory too. It stayed at 1.2 GB.
Two seconds would take views that are stored, or derived after the edge serves. Neither was built.

## Python's rows

UniFFI's bindings run Python for each value. The library now writes a pickle, a list for each column, which `rows` and `changes` read in C.

| ms | Before | After | `sqlite3`, beside the latter |
|---|---|---|---|
| 811,704 rows with payloads | 8,314, 8,760, 9,481 | 3,915, 2,693, 2,244 | 617, 768, 462 |
| 12,000 small rows | 58, 52, 72 | 4.5, 14.7, 3.7 | 3.5, 3.7, 3.2 |

Old and new ran in series of three, and not alternately. Of what is left, 1.0 s is selecting, pickling and copying, 0.4 s makes the objects, and 0.7 to 1.1 s is Python's collector walking the new named tuples.
We do not pause the collector, since it belongs to the application. The other SDKs were not timed.

## The import

The command used 13 s of CPU, its edge 35 s and each peer 24 s, mostly in turn. The command now parses a file's next batch while the last is written, which can save a sixth at most.
100,000 rows took 81.2, 9.3 and 9.4 s without that, and 14.2, 9.2 and 7.6 s with it, alternately. The first pair met the machine's worst load. **So the gain is likely, and not shown.**
Stamping the next batch early was not built: it would not see the rows of the last, so a key that a file repeats would get two concurrent rows.

## Not worked on

- **Inserts.** By the code, the Rust client's write is three requests: prepare, commit, and a join of read tokens. Its edge commits at the stamp, the save and the confirmation, and a peer once, each with a witness.
- **Memory.** A view's row is held in the joins of two graphs, a gate, an output and the publisher's feed.
- **Many caps in one write** still take one turn at each edge.

`driftwood-lab flow` has the same memory as before, and times within the noise. A phone peaked at 39.9 MB in one run.
