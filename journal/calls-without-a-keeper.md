# What a side without a keeper shows of a device's call

**The problem.** Only a keeper can tell whether a total has a device's add. A call may hold that add, rows, and writes to sets. Recorded histories showed halves of such calls on sides that had no keeper of the device's ledger, and rows that were hidden for an add in another call.

All options were weighed on paper.

| Option | Why not, or why |
|---|---|
| Show the rows, and the adds in the overlay, as for a stamp | A device's add has no prior. An edge that knows `sold = 100` would show the order and max(100, 1): half a call, for any key in use. Devices are sent no bounds, so they would all get the row alone. And the add of a clone, which no keeper will count, would end as a lost total. |
| Take the edge's total as the prior | In one history the device has handed the call to a keeper before the split, and lost the reply, so 100 has it. In the other it has not. The edge has the same bytes in both, and 101 would double the add in the first. |
| Have the device say that it has never sent the call | A restored device would say so wrongly. |
| Hold back the whole batch, as before | A revoked permit stays listed because a visit was counted. |
| **Hold back by call** | Chosen. A call waits only if it has both a row and an add to a counter. |

**Later writes to a held row wait too,** within the batch. They would otherwise show that row. One in a later batch does not wait.

**Rows with a set's write show together,** under a tie that brings the overlay's levels. Their edit must carry the whole batch, since an edge that gets it from a phone makes the batch again. So if the batch also has a call that waits, these wait as well.

**A wrong guess.** We meant a relayed batch to show only the adds of calls with rows. But an edit does not keep its batch's digest, so a device's batch cannot be told from a server's there.

## Such a side is not current

At first it was, though its pages lacked a safe row. An independent check then showed more: the calls that wait with a sale, and phones that get the row of a stamp or of a relayed sale, whose add only the overlay has.
Now a carried batch that is safe, and ties an edit to a counter, holds its carrier's watermark until a keeper has it (`ledger/replication/undelivered.rs`). The cost is that one such call takes "current" from its whole side, for the whole split.

Those phones still get half of the write. Two cures were weighed, and neither was built.

| Cure | What it needs |
|---|---|
| Keep the edit from devices | Every later edit of that side would wait behind it, removals too. |
| Send devices the overlay's sums once their batches are safe, as is done for levels | A device's check would claim totals that no tree has. And a relayed add has no prior, so it would still hide under any total in use. |

**Inserts at a wiped, cut-off edge stay refused.** To take one as concurrent needs no more than a condition. But a cell's version counts on from what its edge has seen, so the insert would lose in silence to the row that it was meant to replace, even one that the same client had written at that edge. That trades an error for a lost write. It was not built.
