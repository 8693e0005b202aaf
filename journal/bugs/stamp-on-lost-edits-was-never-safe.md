# A stamp that rested on lost edits was never safe

**Who found it.** An independent check of the operator's tools.

**How it showed.** After a restore, an insert showed at every edge, but each commit of its stamp said "saved".

**Cause.** A write was safe only with all the edits that it rests on. After a start from a checkpoint, those are all earlier ones, of any key.

**A fix that was undone.** Once the write showed, and had all its effect, it waited only for those of them that the edge had. An independent check found that a delete was then called safe while every edge kept the row. A stamp does not list a deleted key that had no row when it was prepared, so that key was never looked at. To stay "saved" is the lesser harm.

**Left to try.** Have a stamp list every deleted key, and say that its list is whole. Excuse lost edits only for such stamps.

**Wrong guesses.** That a stamp names every key that it writes.

**Tests.** `stamp-from-before-a-restore-is-never-safe` is expected to fail. `retried-delete-is-called-safe-after-one-lost-disk` and `delete-is-called-safe-though-its-row-is-back` guard against that fix.
