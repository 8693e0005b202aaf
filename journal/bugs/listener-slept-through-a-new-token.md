# A listener slept through a new token

**Who found it.** An independent check of phones.

**How it showed.** New claims changed a view at once, and a waiting listener heard of it only when its wait ran out.

**Cause.** `set_token` did not wake the waiters.

**Fix.** It does.

**Tests.** The case `listener-sleeps-through-a-new-token`.

**Cost.** None.
