# A phone that crossed a split took an edit for a removal

**Who found it.** Independent checks: 19 recorded histories, and random applications.

**How it showed.** Updated rows vanished from a phone's table. Under `NOT EXISTS` or `LIMIT`, a row appeared that no edge had ever shown. A deleted row of a device table stayed.

**Cause.** Rows were compared by every column that any condition read, in the view or in any view that the phone computed. An unlike row was withdrawn, wherever it stood in the plan.

**Fix.** `flow/view/likeness.rs` runs the old and the new row up the plan, as far as each alone decides the outcome. One goes only if the other fails a condition, or gives another key. A table's rows are compared by key alone.
Nothing is withdrawn under a `LIMIT`, on the right of a left join, or under an aggregate that decides the keys, nor from a table that a derived view reads in such a place, if the role is granted that view. Otherwise a server's report would keep removals from every phone.
Versions of a device table are a lattice, so the phone joins in those that delete a row.

**A wrong guess.** We first withdrew the deleted row's versions. The simulator then saw the key's state go back, which would have let a new insert lose to the tombstone.

**A fault in the fix.** Only tables with policies took that path. In the others any replaced version was withdrawn, so edited rows vanished, and the case of a deleted row passed for the wrong reason. An independent check found it (`edited-rows-vanish-from-a-device-table-across-a-split`).

**Tests.** `sources::crossing`, and the cases `edited-row-vanishes-from-a-phones-table-across-a-split`, `edit-across-a-large-split-unblocks-a-row` and `device-row-deleted-across-a-large-split-stays`.

**Cost.** More removals wait until the sides meet: those in the frozen places, and an edit that takes a row out of a view which the phone derives from a table.
