# A phone's time, memory and disk

## The problem

On one core with the full catalog, a phone should record an impression within 1.5 bare SQLite commits, merge a three-day return in 200 ms, open
and give its list in 150 ms, and use at most 40 MB of memory and 20 MB of disk. Our first figures ([download-bytes.md](download-bytes.md)) came from
a small program and one return: 49 MB. `driftwood-lab phone` plays 72 days against a real edge. It found 92 MB.

    cargo build --release -p driftwood-lab && target/release/driftwood-lab phone

All figures are ours, one run each. The machine's 32 cores carried a load of 25 to 140, and the same work took up to twice the CPU time from one run
to the next. So sizes are firm, and times are not. A return is the whole sync, with TLS and the upload, and some include a snapshot.

## The first round

| Median (worst) | Before | After | Target |
|---|---|---|---|
| Impression, in bare commits | 1.84 and 3.09, in two runs | 1.01 to 1.37, in the last five | 1.5 |
| Three-day return, CPU ms | 224 (368) | 157 (**289**) | 200 |
| The same, wall ms | 497 (1,465) | 190 (**578**) | 200 |
| Open and list, CPU ms | 134 (189) | 102 (**164**) | 150 |
| The same, wall ms | 287 (585) | 117 (**288**) | 150 |
| Small sync, CPU ms | 19 (27) | 17 (19) | |
| Memory at the peak, MB | 91.9 | **41.6** | 40 |
| Disk between calls, MB | 23.2 | 12.0 | 20 |
| Disk at the peak, MB | | 17.3; **20.4** after 30 days away | 20 |

The machine was less busy for the later runs, so we claim no gain in the times of a return or an open. They have no slack, and need a quiet machine.
The small sync is from a build without link-time optimisation, in which a return took 208 ms of CPU and the peak was 41.0 MB.
[witness.md](witness.md) explains the impression.

## Memory

| Step | Peak over 72 days, MB |
|---|---|
| Before | 91.9 |
| Pieces are stored in parts of 64 KB; deaths are merged before rows are built; staged pieces stay on disk | 70.0 |
| The phone is a program of its own (8 MB of this step); names in a sorted list; fewer copies of the dead set | 55.2 |
| Unused values are dropped; the reply's buffer is sized once; `BTreeMap::append` merges the dead set | 53.8 |
| `DotSet` keeps a run in about four bytes | 41.7 |
| The SQL parser is compiled for size; unused values go before new ones come; a 256 KB page cache | 41.6 |

- **Copies of a piece.** On its way into SQLite a 2 MB piece was copied for its request, for its checksum, and by SQLite. In parts, the copies are small.
- **Old and new rows.** A return replaces most derivations. To merge the deaths first, we must know beforehand that the rest cannot fail. So each piece
  is *surveyed* as it comes: types are checked and missing values noted, with no row built.
- **The dead dots.** A B-tree took 26 bytes a run. A heap profile of a twelve-day return showed 10 MB in the set and its copies. Now runs are varints in
  chunks of 32, and a merge is one pass that needs no list on the side. Edges use the same type; we did not time them.
- **The probe.** A small sync's few deaths are too thinly spread for a bitmap, so every support fell back to a search. The new layout made that worse:
  31 to 40 ms of CPU. Now such dots share bits, and only a hit is confirmed: 17 ms. The holder still scans every support. An index from dots to rows
  would end that, but needs memory that we do not have.

Of the 41.6 MB, about 11 are code: this kernel maps nearly all of a program's file. The rows and their indexes take about 22. With glibc's
`MALLOC_MMAP_THRESHOLD_=131072`, which gives large blocks back at once, the peak was 39.5. We do not count that: it is not the library's to set.
A device also keeps a level for every key that it has written or been sent, for good, so its memory still creeps up.

## Disk

A snapshot passes whole through SQLite's log, which then stayed at that size until the next write. A device now folds its log in at 1 MB, skips storing
a last piece that a snapshot would replace at once, and gives back the log and the free pages after a large sync. After a month away, the old pieces,
the staged ones and the log still meet for a moment. Keeping the staged pieces in place, and rewriting only what survives of the old, should cure that.

## Wrong guesses

- We took the rows for the peak. They were the smaller part of it, beside copies of pieces and of the dead set.
- We expected much from cheaper merges of the B-tree. Two rounds of that left 10 MB; only a new layout helped.
- We blamed the allocator when the peak was 50 MB at twelve days. Fixing its threshold gave 47.5.
- The phone first ran inside the lab's own program, of which 19 MB was resident code.
- The last row of the table gained next to nothing, though we expected 3 MB.

## A second round

Memory, disk and the worst times were all still over. A profile of a return was flat, and mostly waits on memory: pieces come in the order of dots, and rows are kept in their own.
The machine was even busier than before. Each row is one run, with the changes of the rows above it.

| | Memory, MB | Disk, MB | Return, CPU ms | Open, CPU ms |
|---|---|---|---|---|
| Before | 43.0 | 20.4 | 164 (257) | 114 (156) |
| Packed supports, hashed names, reading ahead, one search for each change of the output, snapshots of survivors | 43.1 | 21.0 | 136 (204) | 122 (150) |
| Large blocks are mapped; free pages go back in steps, whatever the log's size | **38.7** | **17.5** | 145 (232) | 116 (173) |

- **Snapshots of survivors.** A snapshot is now taken between a download's deaths and its rows, and the download's pieces stay. After 30 days almost nothing survives, and that return's
  peak fell from 20.4 to 15.3 MB. But its log was then too short to set off the trim, so the free pages stayed, and the *next* return reached 21.0.
- **The allocator after all.** A heap profile showed 19.4 MB alive and 23.5 at the peak, while the process held about 30. Smaller supports had only left more holes.
  We had said that glibc's threshold is not the library's to set. That is true of the process, but a shared library has its own Rust allocator. `driftwood::Allocator` maps
  blocks of 128 KB or more, and the SDKs and the benchmark both use it. It costs some page faults. A Rust program must ask for it.
- **Code** is 11.5 MB of the 38.7. The benchmark's phone is built for speed. The SDKs' library is 4.9 MB, and we have not timed that build.
- **A small sync still scans every support.** The scan now reads ahead, and the whole sync takes 11 ms of CPU against 12. An index from dots to rows would take about 1.5 MB and six
  more inserts a row, by our estimate, and the return and the memory have no room for that.
- **The worst times are not met.** The worst return is, we think, one with a snapshot, which still writes 5 MB of payloads. Cleaning the oldest piece at each return would spread that. Opening gained nothing
  that we could measure: its largest parts are building rows (33%), merging them (24%), checking the database (11%) and reading it (10%).

**One run in four of that build stopped** at its first return: a campaign was listed with a count of 12 and a cap of 12. The run had the seed of those that passed. This check wants every confirmed batch
reflected at once, which is more than the promise of 5 s, and an edge now shows other phones' batches a few times a second. The benchmark told its model that the edge showed everything, which had stopped being true. It now makes that true, with a read, and checks as exactly as before.
