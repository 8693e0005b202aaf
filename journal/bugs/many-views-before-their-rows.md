# Open: many joins that were applied before their rows use up an edge's memory

**Who found it.** An independent check of [the fixes for memory](memory-beyond-the-budgets.md).

**How it showed.** A file with 200 small joins is applied to an empty table. Then 1 MB of rows takes the edge past 1 GiB, and no view is suspended.

**Cause.** Only `JoinCheck::run` adds up the joins that are each in proportion, so only `apply` checks that sum, against the data of that moment.

**Not fixed.** `graph/room.rs` could hold all joins to twice that sum as they run. But clusters on large machines would then lose views at an upgrade, so it needs more than a small change. We did not try it.

**Test.** The case `many-views-before-their-rows-exhaust-memory`, which is expected to fail. It is marked `race`, since a slow machine may end it before the peak.
