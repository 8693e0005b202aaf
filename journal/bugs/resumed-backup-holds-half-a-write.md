# Resumed backup holds half a write

**Since then:** `resumed-backup-holds-half-a-write` now passes. See [backup-lacked-counts](backup-lacked-counts.md). The rest is as it was written.

**Who found it.** An independent check of the operator's tools, at `2c0f1acd`.

**How it showed.** `backup` is killed when it has one of its two snapshots. One safe write then inserts a campaign and adds 100, its cap, to its count. `backup --resume` succeeds. The restored cluster has the insert without the add, for good, and lists the campaign, which no edge or phone had ever listed.

**Cause,** from reading. `Salvage::add` (protocol/src/edge/restoring.rs) merges the tables of all snapshots, while each ledger comes from one. That breaks the invariant of edits/mixed.rs: the later snapshot has the edit, and no snapshot has its batch.

**Fix.** None has been tried yet. The check proposes this: Make the batch again from the adds in each logged edit, or take only the edits that each ledger's snapshot can account for.

**Test.** The case `resumed-backup-holds-half-a-write`, which is expected to fail.
