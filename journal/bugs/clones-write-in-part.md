# A clone's write could count in part

**Fixed** since: see [whole writes](../whole-writes.md#twins).

**How it showed.** An independent check cloned phones with their witnesses, and had each write add to a campaign and to a key of its own. Five of seven histories ended with a write that showed in one and not in the other. No disk was lost.
In seed 5005 of `faults/independent --mix phones`, twins added 6 and 5 to one campaign under the same stamps. Both of their own keys showed, and the campaign rose by 6.

**Causes.** A ledger knows updates only by their stamps, and does not know where a write begins. We found three ways to split one:

- Two keepers count different bodies, and [take the greater total](keepers-with-different-bodies.md) for each key. A key that both bodies add to gets only the greater add.
- Only a carrier has one body, and the keepers [raise their totals to its sum](forked-stamp.md). A key whose total is above that sum already gets nothing.
- One twin has moved the mark into the middle of the other's write. The keeper counts the rest of that write.

**Why it is open.** We weighed three fixes, and built none.

- To let one body win. But each has been shown somewhere, so reads would go back.
- To count both. That is the only whole outcome once both have been shown. But clones share their first updates, and a keeper that has folded those has only the last hash. It cannot tell where the two part, and would count the shared ones twice.
  A sound fix names an update by its hash as well as its place, so that a writer's mark can branch. That changes what every book stores, and needs hashes that a phone cannot make collide.
- To skip the rest of a write that the mark has entered. That cures only the third cause, and batches would have to say where their writes begin.

**Tests.** One for each cause, in `hostile.rs`: `known_issue_a_clones_write_counts_in_part_…`. The simulator excuses any update that shares its stamp, so it did not see this.
