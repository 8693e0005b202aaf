# Apply missed a large join of today's rows

**Found by** an independent check of the SQL.

**How it showed.** `apply` took a file whose view was suspended at once.

**Cause.** The trial had the replica's counts but not its calendar, so no row passed a test of `CURRENT_DATE`.

**Fix.** It has the calendar.

**Tests.** `apply-misses-a-large-join-of-todays-rows`.

**Wrong guesses.** None.

**Cost.** The trial of such a view takes as long as that of any other.
