# A new edge took writes that the cluster forbade

**Who found it.** An independent check of access.

**How it showed.** A healthy cluster grew. In its first moments the new edge took an add from a revoked subject, and one against a policy. Both counted everywhere.

**Cause.** An edge that was being founded did not wait for the rules, and `cluster grow` founds each new edge.

**Fix.** That exception is gone (`Edge::awaits_rules`). A joining edge waits even once it has caught up, and takes no other joining edge's word for the rules, since two new edges can found each other.

**Test.** The case `new-edge-takes-forbidden-writes`.

**Cost.** An edge of a new cluster whose peers have not started keeps its clients waiting for 2 s.

**What is left.** A timer still ends the wait, which [the known issues](../../docs/known-issues.md#security) list.
