# Repairs and new edges waited where nothing forced them to

**Who found it.** Two independent checks of the operator's tools.

**How it showed.** Each of these waits lasted until an operator came.

| Case | Cause | Fix |
|---|---|---|
| `interrupted-seal-leaves-no-ledger-to-count-in` | Only a command made the next ledger | The planner makes it when none has been open for 10 s |
| `grow-beside-a-dead-edge-never-heals` | A new ledger had a dead keeper, and awaits all of them | Its seats go only to edges that answer |
| `seats-never-started-stop-repairs` | Joining seats counted against the majority | Only admitted edges count |
| `elector-that-missed-two-layouts-stops-repairs` | Any edge that missed a layout lost its vote | The first disk in a seat keeps it, since it has every vote that the seat gave |
| `new-pod-waits-for-an-edge-that-was-away` | Only a predecessor's note left an edge out | Every edge notes who was away when the seat was made |
| `returning-edge-waits-once-its-mates-had-new-disks` | Such notes died with their disks | An edge that catches up takes the others' |

**Wrong guesses.** To let any joining edge do without those that are away is wrong: it may have run, and called an edit safe on the word of one that went away later.

**Tests.** The cases above.

**Cost.** An answer to an edge that catches up has one more field, which an earlier release ignores.

**What is left.** An elector whose seat has had an earlier disk still loses its vote when it misses a layout, until both others answer. A keeper that dies in the seconds between the vote on a new ledger and its first answer must be replaced by an operator.
