# A stamp that rested on lost edits was never safe

**Who found it.** An independent check of the operator's tools.

**How it showed.** After a restore, an insert showed at every edge, but each commit of its stamp said "saved".

**Cause.** A write was safe only with all the edits that it rests on. After a start from a checkpoint, those are all earlier ones, of any key.

**A fix that was undone.** Once the write showed, and had all its effect, it waited only for those of them that the edge had. An independent check found that a delete was then called safe while every edge kept the row. A stamp does not list a deleted key that had no row when it was prepared, so that key was never looked at. To stay "saved" is the lesser harm.

**Fix.** A stamp lists every deleted key, and says so in a further part. Lost edits are excused as before, but only for such stamps. One of an earlier release stays saved.

**Cost.** Two bytes in a stamp, and each deleted key that had no row.

**Wrong guesses.** That a stamp names every key that it writes.

**Tests.** `stamp-from-before-a-restore-is-never-safe` and `a_stamp_becomes_safe_without_lost_edits_if_no_older_row_is_back`. `retried-delete-is-called-safe-after-one-lost-disk` and `delete-is-called-safe-though-its-row-is-back` guard against the first fix.
