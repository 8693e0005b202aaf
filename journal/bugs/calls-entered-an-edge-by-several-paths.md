# An add counted twice, and calls showed in part

**Who found it.** Independent checks: recorded histories of real processes, and the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| A phone brought a ledgerless edge that edge's own write, and 5 became 10 for good. | The overlay kept stamps only for prepared and relayed writes, and only the relay left them out. | The overlay keeps runs of stamps for each writer, and `OwnAdds::show` leaves them out, whoever calls it. |
| `rescue` took a phone's add and lost its row. | Only a sync made the edit of a batch's rows. | `calls::take` does, for a sync, a held upload and a commit. `rescue` now also takes calls that it used to leave out. |
| A side without a keeper hid a safe delete, because the batch also had an unrelated add. | Rows were held back by batch. | Only a call with both a row and an add to a counter waits for a keeper, with later writes to its rows. |
| Such a side showed a call's set without its row. | Sets and rows were shown by two functions. | `calls::show_unanswered` shows both, or neither. |
| A cut-off keeper sent a phone a relayed sale without its add. | The edit was published, and its batch withheld as if only this disk had it. | A relayed batch counts as copied. It was, or its edit would not have been given to a phone. |
| Such a side was current without the calls that it held back (`safe-calls-are-hidden-on-their-side-by-an-earlier-sale`). | Silent keepers excused every carried batch. | Not one that ties an edit to a counter. |
| A cut-off edge took 66 MB for 0.8 MB of one phone's rows. | A batch that encloses an edit was never dropped for a longer one. | A device's is, since its edit is made of its updates. Repeats wait one round, and not three. |
| After a restart, a stamp of a new key waited for unrelated edits. | Every edit in a checkpoint was taken for a possible removal. | Not in a table that has no dead dot. In other tables it still is. |

**Tests.** `protocol/tests/device/calls.rs`, the simulator's `scripts/calls.rs`, and the cases `phone-brings-an-edge-its-own-write-and-it-counts-twice`, `rescue-takes-a-phones-add-and-loses-its-row`, `safe-row-is-hidden-on-its-side-by-an-unrelated-add`, `edges-show-a-calls-set-without-its-row`, `current-phone-shows-a-safe-sale-without-its-add`, `cut-off-edge-keeps-a-phones-rows-again-for-each-sync` and `stamp-of-a-new-key-waits-for-unrelated-edits`.
The simulator had missed the doubling because its ledgerless edges rarely met a one-way link, a write with an edit and an add, and a phone, all within seconds.

**Cost.** An entry in memory for each run of overlaid stamps. An old folder does not say which plain writes its overlay has, so all of that writer's earlier stamps are taken to be in it. A batch whose rows and adds are in separate calls now takes no tie.

[The decision](../calls-without-a-keeper.md) says why a sale waits for a keeper.
