# Open: an update behind a destroyed one never counts

**How it shows.** A phone's first add is safe on two edges, and its second reaches a third. Both disks are lost, and the phone is restored from before either. The second add is on three healthy disks, and never counts.

**The cause.** A writer's mark has no holes. Keepers skip a gap only when the writer says that it has let go of it, and this phone never did.

**Why it is open.** We weighed two fixes, and each is worse than the bug.

- *Skip the gap after a roll call.* The phone may only be offline, and have the last copy of the first add. That was called safe, and would be lost.
- *Count the later batch out of order.* A hostile phone could then close its gap with other, smaller updates under the same stamps. The total would stand above the book and hide honest counts, with no fault at all.

A real fix needs marks with holes, in the book, its summary and its adoption.

**The test.** `known_issue_an_update_behind_a_destroyed_one_never_counts`.
