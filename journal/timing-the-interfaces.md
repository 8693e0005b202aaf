# Timing each interface

Follows [bulk-writes.md](bulk-writes.md). Writes to tables that devices write had never been timed through HTTP or an SDK. [Three programs](../docs/reference/lab.md#rows-through-each-interface) now do that, and [performance.md](../docs/reference/performance.md#rows-that-devices-write) has the present figures.

All runs are ours, on two cores of a 32-core virtual machine with a load of 70 to 150 and a shared disk. The same step took up to twice as long in one run as in the next, in CPU too, since nearly all of it waits for memory. So **only a factor of two or a profile's share means much.** Unless told otherwise, builds have frame pointers and no link-time optimisation.

## The problem

Earlier benchmarks had integer keys that rise. These have a team and a random text, as the manual advises. At `33facc9d` as shipped, with 200,000 rows:

| | |
|---|---|
| An import | 18 and 22 s, where SQLite takes 2.8 |
| 100,000 inserts, updates and deletes over HTTP | 12, 17 and 18 s, for 7, 5 and 5 |
| A device's first sync | 18 s, of which 15 are its own CPU |
| 100,000 inserts from Python | 32 s, for 6 |
| The sync that hands them over | Stopped after three minutes: [the pace](../docs/operating/security.md#the-pace) lets in 10,000 new keys a minute. That is by design, so the benchmarks use roles without one. |

`cd8b256e` took less CPU for most of it, with 60,000 rows, in turn: 1.4, 2.9 and 2.7 s at the edges for 20,000 inserts, updates and deletes, against 2.0, 4.1 and 3.1. A device opened in 0.7 s against 1.4, and three edges started in 6.7 CPU-seconds against 12.4. The cause is [the new rule](rule-for-rows.md), whose state was a map of maps.

## Results

`main.py --rows 60000 --most 20000`, old and new with an old and a new build side by side, on one core each. CPU in seconds.

| | `33facc9d` | After | `cd8b256e`, as shipped | After, in a second run |
|---|---|---|---|---|
| An import, at three edges | 8.4 | 5.0 | 4.4 | 4.9 |
| 20,000 inserts, updates and deletes over HTTP, at the edges | 11.7 | 5.8 | 8.1 | 6.0 |
| The same from Python, on the device | 13.0 | 3.7 | 9.4 | 4.4 |
| Their syncs, on the device | 11.7 | 6.3 | 8.0 | 8.9 |
| Their syncs, at the edges | 20.4 | 10.1 | 14.1 | 14.7 |
| Three syncs of 101 rows, on the device | 0.43 | 0.13 | 0.28 | 0.18 |
| A first sync, on the device | 3.3 | 1.7 | 3.5 | 2.7 |
| Opening it | 1.4 | 1.0 | 1.3 | 1.2 |
| Reading all rows over HTTP, at the edges | 0.59 | 0.46 | 0.39 | 0.43 |
| `apply` of a new view | 2.7 | 2.1 | 2.1 | 3.5 |
| A start of three edges | 13.8 | 7.8 | 8.8 | 10.9 |

So writes take about half the CPU that they did, and less than at `cd8b256e`. The last steps of the second run were slower than that release, and so were those that nothing here touches, such as a backup. We take that for the machine, and cannot say that reads, `apply` or a start have beaten it.

## Each change by itself

A build took five to fifteen minutes, so each change has its share of a profile, or a step that only it touches.

| | Change | Gain |
|---|---|---|
| 1 | A table's and a view's index keep the first 16 bytes of each key beside it, in a form that sorts. Each step of a search had followed two pointers | Searching and comparing went from 33% of an edge that takes a device's writes to 8%, with 2 and 5. It costs 16 bytes a row in each replica |
| 2 | A merge tells its observers whether a key has rivals, which it knows. They searched again | Not timed by itself |
| 3 | A slice's hashes are an array, its values count their users, and it is written in the order of the disk's keys | SQLite went from 39% of a first sync to 21%. A sync of 101 rows takes a third of the device's CPU |
| 4 | Python hands its writes over as one pickle, and takes a query's answer as one. UniFFI's bindings spent 100 µs on a row | 1,000 inserts took 46 ms of CPU, against 257 |
| 5 | `PackedMap` searches with branches | Alone, in two million entries: 1,020 to 1,090 ns against 1,700 to 1,720, and 3,730 against 7,030 to 8,020 with keys behind pointers. In `driftwood-lab tables`, 12% of an edge became 8% |
| 6 | A row's state is two arrays. The least `BTreeMap` of parts took over a kilobyte | With 7: 20,000 updates and deletes over HTTP took 5.1 s of the edges' CPU, against 6.2 |
| 7 | An edge's two replicas decode a version once, and a scan reads 64 versions ahead | Merging went from 31% of a start to 22%. The reading ahead shows no gain beyond the noise |

`driftwood-lab sim --digest` gives the same hash of all messages and writes before and after, for ten histories of the default kind.

## Wrong guesses

- **That `PackedMap::find` follows a pointer to each chunk's first key.** Those keys were in one array already. The standard library's search has no branches, so it waits for each miss of the cache before it begins the next. A search of four ways, without branches, took 1,240 to 1,330 ns.
- **That a device's append to its second copy is the dear fsync,** since the file grows. In a model of the three files, medians of 200: one sync 0.25 ms, all three 0.66, with the copy's room made beforehand 0.61, the last two on two threads 0.80, and only two 0.38.

## What stands in the way

- **A device settles its own rows after each piece of a download,** so that pass grows with the square of a backlog: 28% of its syncs of 20,000 rows, and 42% at 70,000. `c008141f` settles them only after a receipt or at a download's end. It compiles, but was neither tested nor timed, so it was taken out again.
- **A device's three fsyncs.** A write takes 1.4 to 1.9 ms, where SQLite takes 0.2 to 0.3, and 16 ms for 4 on a busy disk. The spare's sync is what shows a damaged last commit after a power cut. It could go only if a start compared the database with the outbox's copy. That would save 0.3 ms, and changes what a salvage believes, so we left it.
- **Ordinary tables gained about 3%.** Their profiles are flat, and [the earlier causes](bulk-writes.md#what-stands-in-the-way) stand. The start derives each view and its feed before it serves. Caps pass through the joins of two replicas and a feed. A safe insert waits for three commits in turn, each with two fsyncs: at its edge, at a peer, and at its edge again.
- **A row that devices write costs an edge about twice an ordinary one.** Each write replaces a version, which is a removal and an insert in two replicas, a feed and each view. Each read decodes it. A start also replays the log's overwritten versions.
- **The allocator** is a fifth of an edge that takes rows. Another would cost memory, and we did not try one.
- **Each sync passes over its whole slice,** on both sides: 150 ms of a device's CPU with 300,000 keys, and nothing new. The device could keep its buckets' sums.
- **A device builds all its rows when it opens,** twice: as versions, and as the table.
- **A deleted key costs as much as a row** in a read, a first sync and a start.
- **A query gathers, sorts and groups whole rows,** so `GROUP BY` takes 7 to 11 times as long as in SQLite.
