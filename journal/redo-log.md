# A redo log in front of SQLite, and turns that follow a group

**Partly overturned** by [a-batch-among-many.md](a-batch-among-many.md): when the log is used, and how long it gets.

## The problem

A return waited for three turns, each up to 40 ms away, and a roamer for five. Shorter gaps cost a third of the throughput, since every turn paid for a commit of SQLite.
Most of what those commits wrote was batches, which are deleted a few seconds later.

## The wait

| Option | |
|---|---|
| Shorter gaps | Measured earlier: 5 ms gave a median of 21 ms, at 258 returns per CPU-second against 403. |
| Offer a batch while it is being written here | Saves one fsync of the wait. But a mate takes its sender for a holder, on its disk and in the barrier, so every copy would need a second message to say so. Not built. |
| Both mates answer at once | Three commits for each group. |
| **One mate answers at once, and the answer starts a turn here** | Chosen. The other mate stores the batch in its next turn. |

A turn that an answer starts must not take the syncs that have come meanwhile, or two edges hurry each other for ever. So the pace now holds back groups of syncs, and not turns. A group goes up to half a gap early if its turn must commit anyway.

## The log

| Question | Choice |
|---|---|
| Only batches, or every write? | Every write, so that a turn is one record and one sync. The core does not know of the log. |
| How is an old record told from a new one? | Each names the database's last commit. A commit of the database so empties the log with no further write, and a log beside another database counts for nothing. |
| Damage or a torn end? | As for SQLite's own log: damage if a sound record follows, or if the witness has heard of the commit. A record has its name at both ends. If both are gone from the last record, the disk counts as an old one. |
| Damage to the commit under the log? | An independent check found that, with the witness gone too, it passed for a torn end, and took the whole log with it. The log's base now counts as a witness of that commit. |
| `O_DIRECT` | Not used. tmpfs refuses it, and the lab's power cuts follow `write` and `fdatasync`. |
| When is it used? | From eight commits a second, or 24 at an edge with many links, until ten quiet seconds have passed. An edge at rest, or one that has stopped, has only its database, unless its disk is full. Devices never use it. |
| With `--max-data-mb`? | Not used. The log would confirm writes that the database then has no room for. |
| Backups | The edge first has the database take over the log. |

## What each part gains

`load workloads/storm.toml --scale 0.4 --stretch 0.4 --real-phones 0 --idle 0 --seed 550171`, which is 500 returns a second, on a machine that ran nothing else. It was `6a398bff` with a switch for each part, played in turn three times. Every answer was right.

| | Per CPU-second | Wait p50, ms | p99, ms | Memory, MB |
|---|---|---|---|---|
| Neither, 40 ms | 428, 340, 367 | 73, 77, 76 | 178, 186, 182 | 131 to 139 |
| The log | 429, 399, 399 | 74, 73, 74 | 180, 180, 191 | 142 to 145 |
| Both, 36 ms | 379, 340, 390 | 35, 37, 35 | 100, 102, 101 | 142 to 145 |
| **Both, 20 ms** | 357, 339, 350 | 24, 24, 23 | 69, 82, 79 | 140 to 145 |

By the medians, the log gains 9%, which is within the spread of the first row. The short wait costs 12%. We chose it, since it is a third of the wait.
We had expected a median of half a gap. It is about three quarters of one, probably because a larger group also takes longer to count and answer.
