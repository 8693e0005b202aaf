# `restore` dropped edits that its backup had

**How it showed.** A backup was taken during a partition, and the cluster later shrank. After `restore --all`, a row was back whose delete was safe,
and in the backup.

**Cause.** Each seat took its tables from one snapshot. Edges merged the differences afterwards, but only if every snapshot was some seat's first.

**Fix.** The tables and charters of all snapshots are merged first (`Salvage`), and every restored folder gets the result. The simulator restores the same way.

**Test.** `restore_drops_edits_that_the_backup_has`.

**Cost.** `restore` reads each snapshot once more, also with `--edge`, and holds the tables in memory. A damaged snapshot now stops `--edge` even if
it is of another ledger.
