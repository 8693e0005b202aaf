# A write that reached into a damaged page counted in part

**Fixed** since: see [whole writes](../whole-writes.md).

**How it showed.** An independent check gave a phone 300 unsent writes of three adds each, and zeroed one page of its database. The phone reported the loss. But of the write at each end of the lost updates, one or two adds counted at every edge, and the rest did not.

**Cause.** A phone stores its updates in pages of 64, and does not record where each write ends. It hands over all that it can still read.

**Why it is open.** It cannot tell from the sound pages which updates belong to a lost write. To drop the pages on both sides would lose whole writes that were saved, and would only move the edge.
A fix needs each page to say where its first and last writes end, and folders that exist would still lack that. We did not build it.

**Test.** `known_issue_a_write_that_reaches_into_a_damaged_page_counts_in_part`.
