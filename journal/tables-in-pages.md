# Tables in bounded memory

All figures are ours, from single runs on a machine that others were loading, so the times say little.

## The problems

- An edge that caught up was sent all tables as one message. Its peer held the difference, its encoding and the encoded message, and the edge as much again. With 400 MB of rows and the shipped limit of 1 GiB, a plain `grow` killed the healthy edges.
- An edge that started read its whole checkpoint before it decoded it, and a restore held the merged tables beside each snapshot's.
- A cut-off edge kept each edit decoded, 1.8 KB for an update of one number, and its entry in the log, until the partition healed.

## Catching up

A part of a state is no state that any edge has had. It has halves of writes, and no set of dots names it. The options, weighed on paper:

| | Why not |
|---|---|
| Merge each page as it comes | Fine for an edge that gives no reads, but a repair would show halves of writes. And an edge in doubt answers others |
| The sender keeps a snapshot for each asker | Its next edit copies the tables' indexes, for each asker. A restart of the sender ends the transfer |
| The sender writes the difference to its disk | A healthy edge's disk fills for each asker |
| **The asker stages pages on its disk, and the sender keeps nothing** | Chosen |

Pages go by presence dot, so a pass over changing tables brings all that was there at its start. A second pass brings what came meanwhile. Each page names the edits that its sender had, and a peer may go on
only if it has all of those. Otherwise a page could hold a lone edit of a disk that is then lost, and the asker would show a row that no set of dots accounts for.

The removals come last and whole. They have no dots by which to page them, and take at most a few bytes a row. The rows that they remove are dropped before the pages are merged, or a table that was imported afresh would be in memory twice.

**Wrong guesses.** Pages of 1 MB, one to a question, failed two checks: an edge whose commits take 3.4 s missed its 70 s for 9 MB, and simulated wiped edges with pages of 400 bytes missed their 4 s. The link is idle for a round trip after each page.
Pages of 4 MB took 72 s. We then put the last rows into the answer, which was worse: an answer waits for batches to be safe, and the link's window shrinks meanwhile. Pages of 8 MB alone still missed. What passes is 8 MB, with the answer sent beside the last page.
In the simulator the next question was also dropped while the word that the last had arrived was late.

## Checkpoints, backups and restores

A checkpoint is now pages that each decode alone. An older one is read where it lies until the next checkpoint: a migration runs with SQLite's spilling off, and would have held the tables three times.
A restore writes what each snapshot adds to a scratch database, page by page. A backup already streamed. It now asks for the rest of a named snapshot after a break.
`--resume` is an option because a backup that silently kept last week's snapshots would be a week old.

## A cut-off edge

| | Why not |
|---|---|
| Keep lone edits only on disk | The log's index still grows by about 150 bytes an edit, a start replays them all, and the two replicas no longer share their rows |
| Merge them at each checkpoint | With large tables that is rare: 130,000 edits wait for it |
| **Merge the old ones into one backlog, when that frees as much as it writes** | Chosen |

The newest 256 KB stay single, so phones carry what they did. So do those of the last three rounds, or a healthy bulk import would be merged before its peers had fetched it. The backlog becomes safe as a whole,
and reaches peers as a difference of states.

**A bug that this brought.** The log leaves a large difference for the checkpoint of the same transaction to store. Merging lone edits shrinks the log, so that checkpoint could cease to be due,
and the edge confirmed edits that it had only in memory. The simulator found it within twenty minutes. The log now remembers that it owes a checkpoint.

## Results

| Resident memory | `9cbd458` | Now |
|---|---|---|
| At rest, with 400 MB of rows | 420 MB | 430 MB |
| The peak of a healthy edge while three more join | 1,562 MB | 487 MB |
| The peak of one that joins | 1,549 MB | 440 MB |
| The peak of a start | 630 MB | 418 MB |
| The peak of `restore --all` | 1,170 MB | 59 MB |
| Growth over 140,000 updates of 100 rows, cut off | 257 MB | none |

That `grow` took 12 s before and 17 s now, and that restore 24 s and 32 s. The old build was a release build, and the new one was not.

With a million small rows, edges rested at 294 to 362 MB. None passed 380 MB during the same `grow`, and the restore took 47 MB.

**What is left.** The staged pages are merged in one turn, so a live edge that is repaired by hundreds of MB pauses for about as long as it takes to start. A change of the layout costs the page that is under way.
