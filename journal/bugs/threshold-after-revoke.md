# A waiting read was answered after its role had lost the grant

**How it showed.** `apply` took away a role's `SELECT` while a threshold read waited. The read was then given a count that was written afterwards.

**Cause.** The grant was checked when the request came. When it was answered, only the variable's definition was checked again. A read that waits for its token had the same gap.

**Fix.** `Committed::check_current`, which those reads all call, checks the grant too.

**Test.** The case `threshold_after_revoke`. **Cost.** None.
