# `backup` could succeed with no snapshot at all

**How it showed.** An independent check restarted every edge during a backup. The command said "2 ledgers in 0 snapshots" and succeeded, and `restore` later found the backup empty.

**Cause.** It chose a keeper for each ledger that its survey of the edges knew of. A survey that no edge has answered knows of none.

**Fix.** It fails, before it makes its folder, unless the survey has every ledger of the charter.

**Test.** The case `backup_while_no_edge_gives_its_status`.

**Cost.** None.
