# Watch ended when one edge of five died

**Found by** an independent check of the commands.

**How it showed.** `watch` said that nothing answered, where it should have started afresh.

**Cause.** The client gave only the last error. The live edges said `behind`, and the last attempt fell on the dead one.

**Fix.** Any edge's answer goes before another's silence, for every request.

**Tests.** `watch-ends-when-one-edge-of-five-dies`.

**Wrong guesses.** That the last round was enough. A round is three edges, and all three may be dead. And that no caller cared: a starting exporter tried again only after a silence, and now does after any passing error.

**Cost.** If the whole cluster stops within a request's patience, the error is the last thing that an edge said.
