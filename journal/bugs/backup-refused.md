# `backup` refused its own unfinished folder, and any cluster whose seats were moving

**How it showed.** After an interrupted `backup`, the same command said "cannot make" its folder. And while a move waited for a dead keeper, which is when a backup is wanted most, it said "seats are moving", even with `--anyway`.

**Cause.** Both refusals stood in for a finer question. The first kept a finished backup from being overwritten. The second kept a new keeper, which may have nothing yet, from being copied as its ledger's backup.

**Fix.** `backup` first makes and locks `backup.lock` in its folder. A folder with that file and no manifest is an unfinished backup, so its snapshots are dropped and taken again. The manifest now appears by a rename.
A finished backup, a folder with other files, and one that another run has locked are refused, and left as they are.

While seats move, a ledger is copied from a keeper that had it before, or that has covered all its mates since. Each copied edge is asked afterwards whether it has a later layout, under which it may have given the ledger up.
`restore` needed no change: it gives every keeper, old or new, the same copy.

**Tests.** `an_interrupted_backup_is_run_again_and_no_other_folder_is_overwritten`, `a_backup_that_is_taken_while_a_move_waits_is_whole_and_the_move_ends_after_its_restore`.

**Cost.** A second run copies everything again. Snapshots of the first would lack what was folded in between, which the manifest promises. A folder that an earlier version left unfinished has no lock file, and is still refused.

**Not taken.** Knowing an unfinished backup by the names in it. A folder of live data folders can look the same.
