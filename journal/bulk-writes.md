# Bulk writes, and the start

Follows [large-tables.md](large-tables.md). All figures are ours, from a 32-core virtual machine with a load of 60 to 130, a shared disk and no hardware counters.
The builds have frame pointers and no link-time optimisation. The old code took about twice as long here as on a quiet machine, so **compare only within a table.**

## The problem

None of these targets was met: a start with a million rows in 1.5 s, their import in 8 s, 10,000 caps in 90 ms with no sync waiting, 700 and 12,000 inserts a second, 500 bytes a row, and Python's `rows` in 0.8 s.
The profiles are flat: no function has more than an eighth. But a large write was a chain, in which the command, the edge's network thread, its core and a peer's core each waited for the last.

## Results

**An import and Python's `rows` are about twice as fast, and caps 1.5 to 2 times. No target is met.**
`driftwood-lab tables --inserts 500 --no-peer`, alternately on six cores, with seeds 9941 to 9943. One more run of the old build with a million rows did not end within our limit of 150 s.

| | 40,000 rows: before | After | 1,000,000 rows: before | After |
|---|---|---|---|---|
| Import, s | 3.24, 3.16, 3.58 | 1.34, 1.49, 1.53 | 99.6 | 50.7, 51.1 |
| 10,000 caps, ms | 840, 806, 1,042 | 472, 530, 606 | 1,428 | 716, 783 |
| Start, s | 1.18, 1.21, 1.43 | 0.94, 1.08, 1.07 | 18.5 | 11.0, 10.8 |
| Inserts a second, one client | 165, 173, 120 | 177, 139, 106 | 140 | 219, 174 |
| The same, 64 clients | 2,118, 2,771, 2,058 | 2,369, 1,882, 1,896 | 2,148 | 2,648, 2,303 |
| Bytes a row, after the import | 1,347, 1,371, 1,357 | 1,483, 1,483, 1,432 | 1,033 | 1,040, 1,041 |
| The same, just after a start | 1,240, 1,267, 1,253 | 1,369, 1,369, 1,310 | 1,108 | 1,198, 1,128 |

With 500,000 rows, side by side, the import took 99 s and 46, the caps 1,897 ms and 1,040, and the start 10.0 s and 8.1.
Python's `rows` gave 811,483 rows in 4.27, 4.48 and 3.96 s before, and 2.02, 2.45 and 1.97 after, side by side. `sqlite3` took 1.45 to 1.67.

**A million text keys** in a counter, once, with the new build: their import took 93 s. Reads of one key meanwhile waited 33 ms at p50, 1.7 s at p99 and 3.6 s at most. The edge peaked at 391 MB.
It then took 8.7 s to start, and 1.6 s more for its first read of a key. We did not profile that.

## Each change by itself

A build took five to ten minutes, so the changes were timed in three groups. Within a group, each has only its share of a profile.

| Each row adds to the last | Import of 40,000 rows, s | 10,000 caps, ms | Import of 300,000: s; CPU-seconds of command, core and peer |
|---|---|---|---|
| Before | 2.87, 3.74 | 766, 996 | 41.4; 7.2, 10.9, 9.2 |
| 1 to 3 | 2.31, 2.76 | 553, 587 | |
| 4 to 8 | 1.64, 2.18 | 585, 575 | 19.8; 3.3, 8.6, 7.1 |
| 9 to 11 | | | 16.4; 4.1, 8.3, 6.8 |

The first two columns are `driftwood-lab tables --seed 9932`, alternately. The last is one run each, side by side, with the folders in memory.

| | Change | Gain |
|---|---|---|
| 1 | A prepared edit takes no commit | 5,500 inserts took 8,694 to 9,136 `fdatasync`s, against 9,876 to 10,708. No change of the rates shows through the disk's noise |
| 2 | A peer acknowledges an edit of over 32 KB once it is logged, and merges it in its next turn | The only one of its group that touches the caps: 1.4 and 1.7 times |
| 3 | The command encodes a row once, and reads with `memchr` and `data-encoding` | Half of its CPU |
| 4 | Imported rows count a quarter towards the next checkpoint | Checkpoints were 9.8% of an importing edge, and are 5.3% |
| 5 | JSON's path is tracked only once a body has failed | Parsing went from 11.0% to 10.2% of a smaller whole |
| 6 | An edit's removed dots are merged at once | From 7.7% of a write of caps to about 1% |
| 7 | Joins read 64 changes ahead, and supports are packed without postcard | Joins went from 20% of a start to 14%, and supports from 7.8% to 3.8% |
| 8 | A feed's record takes one allocation, and not five | None that a profile shows: 7.0% and 6.7% of a start |
| 9 | Rivals are searched for only if some key has two rows | About 4% of a start |
| 10 | A start merges while it decodes, and finds the feed's cells on four threads | The main thread's share of the CPU went from 71% to 51%, with 9 |
| 11 | An import stamps the next batch while the last is committed, if they share no key | 19.8 s to 16.4 s, with 9, for 0.8 s of the command's CPU |
| 12 | Python's collector is paused while 10,000 rows or more become tuples | Making 800,000 took 2.03 and 1.95 s, and takes 0.58 and 0.55 with the collection that follows |

## Why these are safe

**The early acknowledgement** is the same as two turns that share a commit: one without the edit, and then one that merges it and sends only the news. Every way into the core merges it first.
The revision in read tokens rises at both steps, since a restart between them shows the edit. With every single edit taken this way, 630 simulated histories of nine kinds passed. As shipped, only histories with small pieces reach it.

**A prepared edit's dots** are named by its process, so only a core that is opened again after a failed commit could mint them twice. The shell hands that core the author.
Our first version stored the author once, when its process took its name. A refused first write would have skipped that. The salt of a row's first write also came from the last process's author.

**The price of 11:** an import that is interrupted, or moves to another edge, abandons one stamp. That leaves a gap in its edge's dots. We did not trace the 2 to 10% more memory just after a start, but suspect the threads of 10.

## Wrong guesses

- **Huge pages** (`glibc.malloc.hugetlb=1`) changed an import's CPU by under 1%, side by side.
- **Deriving once for both replicas** would save little: the API's graph is 7% of an import, and runs on its own thread at a start.
- **Handing Python its rows in parts of 512,** to keep the copies in the cache, took 2.2 to 2.4 s of CPU against 1.85, though only the old build had link-time optimisation. The peak fell from 956 to 800 MB. It is in the history, and was taken out.
- **An unbounded discount** in 4 let a small table's log reach 16 MB, and a test of backups noticed. It is now at most 1.5 times the last checkpoint. The figures here are from before that, so an import has one or two small checkpoints more.
- **Handing over edits one at a time** in 10 seemed to slow the start of a log of single inserts, by 0.05 s for 5,500. They now go in lots, which we did not time.
- **64 clients** were 7 to 27% slower in four alternating pairs, with the new build always second. Side by side, three times, it used 7 to 13% less CPU, and was faster twice. We cannot say that the rate has changed.

## What stands in the way

- **The start.** Deriving the devices' view (22% of the CPU) and encoding its feed (21%) still follow the reading, on one thread. 1.5 s needs a stored feed, or a core that serves without views.
- **The import** now runs at the pace of its edge's core: stamping 5%, the latest tables 11%, the safe ones 13%, the feed 15%, and the disk 11% of all that the edge uses. A checkpoint still stops it for seconds. At a load of about 100, one import of a million rows ended only saved, and one gave up in doubt.
- **Caps** take four passes at their edge, of about equal cost, each with several searches for a row. Each pass is within one turn, so syncs still wait for it.
- **Inserts.** One waits for three commits of two `fdatasync`s each. With 64 clients the network thread has 55% of the edge's CPU, for three requests a write. The third only joins read tokens, and a commit could do that.
- **Memory,** by the sizes of the types: the table 380 bytes a row, the feed 270, the two graphs 260, and alarms 35. No one of them can give the 600 that are too many.
