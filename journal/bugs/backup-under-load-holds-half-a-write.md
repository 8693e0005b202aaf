# Backup under load holds half a write

**Since then:** `backup-under-load-holds-half-a-write` now passes. See [backup-lacked-counts](backup-lacked-counts.md). The rest is as it was written.

**Who found it.** An independent check of the operator's tools, at `2c0f1acd`.

**How it showed.** 33 edges are backed up while servers write, and nothing fails. Each write inserts a campaign, and adds 100, its cap, to its count. The restored cluster has some of the inserts without their adds, for good, and lists those campaigns, which are at their caps.

**Cause,** from reading. As `resumed-backup-holds-half-a-write`. Snapshots are taken eight at a time, so the later ones have edits whose batches the earlier ones lack.

**Fix.** None has been tried yet.

**Test.** The case `backup-under-load-holds-half-a-write`, which is expected to fail.
