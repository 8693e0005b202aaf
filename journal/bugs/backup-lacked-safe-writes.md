# A backup lacked safe writes that other edges had

**Found by** two independent checks of the operator's tools: one with a keeper that had just restarted, and one in a split.

**How it showed.** `backup` succeeded with no warning. It had none of 5,000 safe rows in the first case, and lacked a safe row and a safe add in the second.

**Cause.** `choose_sources` asked only whether a keeper's ledger was whole. That says nothing of edits, of batches that are safe and not yet folded, or of batches at carriers.

| Option | Verdict |
|---|---|
| Have each source reach every edge's read token | A token covers edits and totals, and a restore needs the batches under those totals. It also needs a readable relation, and can only fail in a split. |
| Wait 5 s, and demand that each source is current | "Current" excuses silent edges, so a split passes. Every backup would take 5 s more. |
| Compare the counts in `status` | Two sides of a split can have equal counts of different edits. |
| Copy every edge | Right, and three times the size at best. |
| Ask each edge for the names of its edits and unfolded batches, and copy the holders of what the sources lack | Chosen. A restore merges the tables and batches of all snapshots already. |

**Fix.** `POST /v1/backup/holdings`, and `cli/src/recovery/holders.rs`. The sources get 3 s to take in what is on its way. A holder lets a batch go once its keepers have it, so holders are copied first, and each name must then be still held, or have reached its source before that is copied. Otherwise the backup fails.

**Tests.** `backup-copies-a-keeper-that-lacks-old-safe-edits`, `backup-in-a-split-copies-one-side`.

**Cost.** One request to each edge, and one or more to each source. In a split, 3 s and one more snapshot for each side. Edges of `cd8b256e` cannot answer, and are passed over.

## What a second check broke

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A restore repeated a delete that an earlier restore had undone. | An old machine that still answered was copied as a holder. | Only edges of the same restore are asked or copied. | `backup-takes-what-a-restore-undid-from-an-old-machine` |
| A resumed backup lacked a safe add. | What holders had to make up for was forgotten with the first run. | A run with holders leaves no receipts, and takes none. | `resumed-backup-loses-an-add-that-crossed-a-split` |
| No backup could be taken in a long split. | The holder's old tables counted as those of a ledger's source in the test for halves of writes. | Only sources count there. | `backup-is-refused-throughout-a-long-split` |
| `--anyway` failed for a holder with a full disk. | It excused only the last check. | It passes over holders that fail. | `backup-fails-for-a-cut-off-edge-with-a-full-disk` |
| Backups failed under load in an upgrade. | Nothing ever counted as having reached a keeper of `cd8b256e`. | Such a keeper is believed, as it was before. | `backup-fails-under-load-in-an-upgrade` |

Seen once there, and not fixed: a SQL file that is in force only on a side which is not copied is not in the backup.
