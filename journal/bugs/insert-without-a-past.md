# An insert at an edge that was catching up was called safe, and never showed

**How it showed.** A key was put in a `SET` and removed. Later a wiped edge took an insert of it before it had caught up, and said `safe`. No edge ever
listed the key. In a table, such an insert lost to the row that every edge had long had, or won, by a name drawn at the wipe.

**Cause.** `clients/write.rs` refused only updates and deletes while catching up, as if an insert needed no past. But an insert into a table
removes only the rows that its edge has, and an insert into a set counts on from the key's history. On an empty disk both are made against nothing, so they are
concurrent with, or older than, everything before.

**Fix.** The question is now asked of the variable, in a match that names every kind. Tables and sets need the past, so writes and prepares of them get `catching_up`.
Counters, flags, maxima, minima and sets that only grow do not. A stamp, and a device's batch, bring the past of the replica that made them, and are still taken.
An amendment of the charter, such as a new SQL file, was refused already.

**Tests.** `insert_at_a_wiped_edge` and `set_insert_at_a_wiped_edge` in `faults/edges.py`; `an_edge_that_is_catching_up_stamps_only_writes_that_need_no_past`.
The simulator now aims requests at edges that have lost a disk, and fails any write which they take and which an edge with more would have stamped otherwise.

**Cost.** An edge that is catching up refuses inserts, also at its first start. Clients go to another edge, as they do for reads.
