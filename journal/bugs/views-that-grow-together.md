# Views that grew after their file was applied could use up an edge's memory together

**How it showed.** Six views of 58 MB each were all kept, and sixty would have been. A new file may have only 160 MB of such views, but its data can grow afterwards.

**Cause.** Each join was suspended only at its own bound. We had ruled out a shared one, because edges would then disagree on which view to suspend.
But a suspended view gives a refusal and no rows, so edges that disagree on that still never give different values.

**Fix.** All of a replica's joins and computed texts that are beyond twenty times their data share a room of 320 MB (`SharedRoom` in `flow/graph/room.rs`). Each may grow into what the others leave, and is suspended beyond that.
Its refusal says "together with the other views". Each step tries the suspended ones again, since another view may have made room. The check of a new file now also counts a large join inside a view that is
in proportion as a whole, so that no view which passes the check is suspended at once.

Two things had to change with it, or a suspended view would have read as empty. Whether a join is suspended was worked out from its own room, and is now asked of the join.
And a published view is sometimes derived a second time, only for its state. That copy takes no part in the shared room.

**Tests.** `views_that_grow_after_their_file_was_applied_are_bounded_together`, `a_published_view_waits_for_the_room_that_other_views_take_and_is_then_whole`.

**Cost.** The view that is suspended is the one that grew last, which need not be the largest, nor the same after a restart. An edge has two replicas, and so two such rooms.
A cluster that already has more than a room's worth has some of it suspended. Views that are in proportion to their data are not counted, here or at `apply`, and a device has no shared room.

**What is left.** Edges with the same data may refuse different views, though we promise the same result whatever the order. A refusal is better than running out of memory, but this is [a known issue](../../docs/known-issues.md#other-promises).
