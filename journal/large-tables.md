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

## Fewer and cheaper searches

A profile at 300,000 rows had a third of a start in `PackedMap::find`. We had taken that for cache misses. Most of it was the number of searches: naming a row's payload looked up each of its six dots in each table.

| Change | Share before, % of a start; of a write of caps |
|---|---|
| Neighbouring dots share one search, in `Catalog::cells_under` | 11; 3 |
| A step's rows enter the feed's index of dots in order, so after a start each is an append | 9; 3 |
| `PackedMap` keeps each chunk's first key beside it, and tries the last chunk first. Chunks have 128 entries, since a split now shifts more bytes | the other searches: about 10; 12 |
| A write's updated rows join its `rests_on` at once, and a single dead dot skips a set difference | 0; about 5 |

They were timed only together: `driftwood-lab tables --seed 8412 --no-peer`, on eight cores of an otherwise idle EPYC, alternately. A load ran on other cores, and on the same disk, during the large import.

| | 1,000,000 rows: before | After | 40,000 rows: before | After |
|---|---|---|---|---|
| Start, s | 8.99, 9.09, 8.01 | 6.50, 6.07, 6.17 | 0.57, 0.53, 0.70 | 0.69, 0.47, 0.45 |
| 10,000 caps, ms | 886, 902, 1,035 | 763, 638, 691 | 401, 425, 441 | 431, 381, 328 |
| Import, s | 56.1, 56.4, 56.2 | 51.4, 48.8, 47.1 | 1.78, 1.77, 2.01 | 1.78, 1.72, 1.48 |
| Inserts a second, one client | 195, 222, 218 | 199, 255, 231 | 240, 219, 200 | 230, 240, 248 |
| The same, 64 clients | 1,681, 2,261, 2,130 | 2,055, 2,536, 2,291 | 3,008, 3,104, 2,593 | 2,925, 2,853, 3,491 |
| Bytes a row, after the import | 1,034, 1,034, 1,033 | 1,032, 1,032, 1,032 | 1,388, 1,367, 1,333 | 1,331, 1,367, 1,380 |

At 40,000 rows, and for inserts, the ranges overlap.

## What stands in the way

The targets were a start in 1.5 s, caps in 90 ms, an import in 8 s, 700 and 12,000 inserts a second, and 500 bytes a row. **None is met,** and no tuning will meet them. The shares are of profiles before the changes above.

- **The start.** Reading the tables is 10% of its CPU, and the API's view 15%, on a second thread. The devices' view is 22% and its feed 40%, one after the other, before the edge listens. To serve tables first, `Publication::load_part` must
  load views that are not sliced, and the feed must take rows in parts without losing the order of their dots. That would leave about 2.5 s.
- **The import** is a chain, in which each batch waits for the last. Of 22 s for 300,000 rows, the edge's network thread had 3.2 s of CPU, its core 8.1 s and a peer 7.2 s. Even with all three at once the core would take 27 s for a million,
  since it derives each row in two graphs, feeds it, and checkpoints it about three times. Committing a batch before the last is safe would also leave two in doubt, where the command now names one.
- **The caps.** The edge stamps (16%), merges into the latest tables (18%), and only after a peer has done all of that work merges into the safe ones (23%) and feeds them (22%). Acknowledging an edit before deriving from it would take the peer out of the wait.
- **Inserts.** A write waits for four commits in turn, each with two `fdatasync`s, and takes 3 ms of CPU at its edge and one peer together. The stamp's commit could go, if an author's dots were reserved on disk ahead. 700 a second needs two commits, side by side.

## Not worked on

- **Requests.** The Rust client's write is three: prepare, commit, and a join of read tokens.
- **Memory.** A view's row is held in the joins of two graphs, a gate, an output and the publisher's feed.
- **Many caps in one write** still take one turn at each edge.

`driftwood-lab flow` has the same memory as before, and times within the noise. A phone peaked at 39.9 MB in one run.
