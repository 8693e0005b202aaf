# A slow carrier left its backlog to a dead edge

**Who found it.** An independent check of [the rule for slow edges](../slow-edges-and-safe-writes.md), before that was released.

**How it showed.** Among 30 edges, a slow one had 300 safe writes to deliver after a split, and their other two holders were dead. All 27 others called pages current that lacked adds of up to 23 s.

**Cause.** A slow carrier owed no batch that an edge had confirmed which was not known to be slow. A dead edge is not.

**Fix.** The other holder must be prompt, or, if it is a keeper, lately heard and not slow (`may_leave` in `undelivered.rs`).

**Test.** `slow-carrier-leaves-its-backlog-to-a-dead-edge`. The fix has had no attempt to break it.

**Cost.** A slow carrier also owes a batch whose other carrier has no link with hellos to it. That was not measured.
