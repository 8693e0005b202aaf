# A closed day put every key in a set

**Who found it.** An independent check of SQL and the commands.

**How it showed.** A view kept campaigns with `LEFT JOIN approved a … WHERE a.campaign IS NOT NULL`. Once a campaign's day had closed, edges and phones listed it, though nothing was ever approved.

**Cause.** A looked-up key was given when the value was distinct from an unwritten one. A closed day's value is `NULL`, which is. Counters, flags and local tallies shared the code.

**Fix.** A function of its own, `IsWritten`, is false of `NULL`. It is hashed as the old one was, so no file's version and no view's edition changes. Lookups run at the holder, so nothing that is sent differs.

**Test.** The case `closed-day-puts-every-key-in-the-set`.

**Cost.** A game of `2c0f1acd` goes on syncing, and has the wrong rows until it is updated.

**Not taken.** To add `IS NOT NULL` to the plan. Folders hold the plan's hash, so a stored file would have become another one.
