# Open: an older row comes back until the write that removed it arrives

**How it showed.** An independent check inserted one row three times, each after seeing the one before, while B could not send. The first was made at C. The second was prepared at C and committed at B.
The third was prepared at B and committed at D. D showed the third, then the first, and the third again once the network had healed. No disk was lost.

**Cause.** An insert or a delete [repeats the removals of its key](../what-a-write-rests-on.md), so that it can stand alone. B never had the first row, so it did not know which key the second insert had taken it from.
The third therefore only *rested on* the second. That delays "safe", but not showing. D took the first and the third for concurrent, and showed the one with the greater dot.
Any other removal that an edge does not list can do the same: one beyond the last 16 of its key, or from before the checkpoint that the edge started from.

Plain writes are mostly spared, since an edge that fetches an edit first asks that peer for those that it names. But an insert names no delete whose removal is not listed. We have not played that case.

**Why it is open.** To rank inserts by a version would not help a delete, which leaves nothing to rank. To repeat every death of unknown key would remove other keys' rows without their replacements.
A full fix keeps an edit saved but unseen until all that it rests on has come, or refuses its stamp until then. Edits would have to carry that set between edges, and a commit could no longer be read at once. We did not build it.

**Tests.** `known_issue_a_stamp_does_not_remove_a_row_that_its_edge_never_had` and `known_issue_an_older_row_shows_until_a_write_of_several_rows_arrives`.
