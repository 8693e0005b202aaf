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
