# Backup of a short ledger drops its counts

**Since then:** `backup-of-a-short-ledger-drops-its-counts` now passes. See [backup-lacked-counts](backup-lacked-counts.md). The rest is as it was written.

**Who found it.** An independent check of the operator's tools, at `2c0f1acd`.

**How it showed.** All three keepers of ledger 1 lose their disks. As the guide says, one is restored from an old backup, and all three are started. Every edge still shows the count of 100. Since a seal cannot be undone, the operator takes a new backup first, or the nightly one runs. It succeeds with no warning and no --anyway, but has only the old backup's count of 5. Restored, the capped campaign is listed again, and `status` is well.

**Cause,** from reading. `choose_sources` (cli/src/recovery/backup.rs) ignores `uncounted` and `lost`. The snapshots do have the published totals, but `Salvage::prepare` erases the tree and the summaries.

**Fix.** None has been tried yet. The check proposes this: Refuse a short ledger without `--anyway`, or restore its published totals and summary, so that it is short again.

**Test.** The case `backup-of-a-short-ledger-drops-its-counts`, which is expected to fail.
