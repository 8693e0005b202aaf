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
