# A closed day put every key in a set

**Who found it.** An independent check of SQL and the commands.

**How it showed.** A view kept campaigns with `LEFT JOIN approved a … WHERE a.campaign IS NOT NULL`. Once a campaign's day had closed, edges and phones listed it, though nothing was ever approved.

**Cause.** A looked-up key was given when the value was distinct from an unwritten one. A closed day's value is `NULL`, which is. Counters, flags and local tallies shared the code.

**Fix.** A function of its own, `IsWritten`, is false of `NULL`. It is hashed as the old one was, so no file's version and no view's edition changes. Lookups run at the holder, so nothing that is sent differs.

**What that hash hid,** as a check of the fix found. `apply` changed nothing if a file only spelled out the old meaning. Views are now compared by these functions too, and a file that differs only in them is refused, with advice. Any other digest for it would change that of stored files.
And a game of `2c0f1acd` was current with the wrong rows. It is now told that it is not, while a row of such a view looks up a closed day.

**Tests.** The cases `closed-day-puts-every-key-in-the-set`, `apply-takes-a-changed-view-for-the-same` and `old-game-is-current-with-other-rows-on-a-closed-day`.

**Cost.** Such a game has the wrong rows until it is updated, and each of its syncs tries other edges. Each costs its edge a pass over the view's keys.

**What is left.** An edge does not see a closed day that the holder works out itself, as from `CURRENT_DATE` or for a local tally. There the old game is still called current.

**Not taken.** To add `IS NOT NULL` to the plan. Folders hold the plan's hash, so a stored file would have become another one.
