# A stamp that rested on lost edits was never safe

**Who found it.** An independent check of the operator's tools.

**How it showed.** After a restore, an insert showed at every edge, but each commit of its stamp said "saved".

**Cause.** A write was safe only with all the edits that it rests on. After a start from a checkpoint, those are all earlier ones, of any key.

**Fix.** Once the write shows, and has all its effect, it waits only for those of them that the edge has.

**Wrong guesses.** To excuse every lost edit would call a delete safe though the older row is back, and an update whose row is gone. Those stay saved.

**Tests.** `stamp-from-before-a-restore-is-never-safe`, and `a_stamp_becomes_safe_without_lost_edits_if_no_older_row_is_back`.

**Cost.** A look at each written key, when a stamp is committed at an edge that lacks what it rests on.
