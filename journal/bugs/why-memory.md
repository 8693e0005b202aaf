# One `why` could use up an edge's memory

**How it showed.** A question about a view that joins a group of 10,000 rows back to its members took over 2 GB, and the edge aborted.

**Cause.** The fact that stands for a sum owned a path for each member, and was copied whole for each partner. The search paid only for the rows that it scanned.

**Fix.** Paths share their facts. The search also pays for what it copies, and says `cut_short` when that budget is spent. Examples nest three deep at most.

**Tests.** `one_why_does_not_take_the_edge_down`; `a_search_that_would_copy_too_much_says_that_it_gave_up`.

**Cost.** A question about very many rows with very many conditions gives up sooner.
