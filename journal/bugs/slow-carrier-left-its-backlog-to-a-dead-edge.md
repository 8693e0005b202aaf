# A slow carrier left its backlog to a dead edge

**Who found it.** An independent check of [the rule for slow edges](../slow-edges-and-safe-writes.md), before that was released.

**How it showed.** Among 30 edges, a slow one had 300 safe writes to deliver after a split, and their other two holders were dead. All 27 others called pages current that lacked adds of up to 23 s.

**Cause.** A slow carrier owed no batch that an edge had confirmed which was not known to be slow. A dead edge is not.

**Fix.** The other holder must be prompt, or, if it is a keeper, lately heard and not slow (`may_leave` in `undelivered.rs`).

**Test.** `slow-carrier-leaves-its-backlog-to-a-dead-edge`. The fix has had no attempt to break it.

**Not wholly fixed.** With the fix the case passed once, and then failed in CI: two pages at one edge lacked adds of 7.8 s, where 1,005 at 27 edges had lacked adds of up to 23 s. That is not traced, and the case is listed as a race.
`33facc9d` passed it, so this may be a remnant of the new rule. A lead: a batch is owed only from when its keepers began to answer, and a slow carrier learns of that late.

**Cost.** A slow carrier also owes a batch whose other carrier has no link with hellos to it. That was not measured.
