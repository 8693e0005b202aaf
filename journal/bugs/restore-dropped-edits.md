# `restore` dropped edits and batches that its backup had

**How it showed.** A backup was taken during a partition, and the cluster later shrank. After `restore --all`, a row was back whose delete was safe,
and in the backup.

**Cause.** Each seat took its tables from one snapshot. Edges merged the differences afterwards, but only if every snapshot was some seat's first.
Batches that an edge only carried, for a ledger that it could not reach, were dropped too, though they were safe.

**Fix.** The tables and charters of all snapshots are merged first (`Salvage`), and every restored folder gets the result. With `--all`,
each keeper also gets every snapshot's batches of its ledger, uncounted, and its marks decide. The simulator restores the same way.

**Wrong guess.** That every batch could be added. With those behind a gap, 2 of 600 simulated restores failed: in one, the ledger skipped a batch that
it held, with the rest of what its writer had let go of. So only batches that follow on from a writer's mark were added, which was [a bug too](restore-dropped-a-batch-behind-a-gap.md).

**Tests.** `restore_drops_edits_that_the_backup_has`, `a_restore_counts_a_safe_batch_that_the_backup_has_only_at_a_carrier`.

**Cost.** `restore` reads each snapshot once more, also with `--edge`, and holds the tables and unfolded batches in memory. A damaged snapshot now stops `--edge` even if
it is of another ledger.
