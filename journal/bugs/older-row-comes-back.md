# Open: an older row comes back until the write that removed it arrives

**How it showed.** An independent check inserted one row three times, each after seeing the one before, while B could not send. The first was made at C. The second was prepared at C and committed at B.
The third was prepared at B and committed at D. D showed the third, then the first, and the third again once the network had healed. No disk was lost.

**Cause.** An insert or a delete [repeats the removals of its key](../what-a-write-rests-on.md), so that it can stand alone. B never had the first row, so it did not know which key the second insert had taken it from.
The third therefore only *rested on* the second. That delays "safe", but not showing. D took the first and the third for concurrent, and showed the one with the greater dot.
Any other removal that an edge does not list can do the same: one beyond the last 16 of its key, or from before the checkpoint that the edge started from.

Plain writes are mostly spared, since an edge that fetches an edit first asks that peer for those that it names. But an insert names no delete whose removal is not listed. We have not played that case.

**What is fixed.** If a write is one insert in its table, or one delete of a row that the edge has, all that it kills there has that key. The edge now lists those dots, though they have not arrived, and later edits repeat them.
That covers the history above. No format changes, and it costs a few bytes in the next edits of that key.

**Why the rest is open.** A delete does not name its key, and a write of several rows does not say which death is whose. To rank inserts by a version would not help a delete, which leaves nothing to rank. To repeat every death of unknown key would remove other keys' rows without their replacements.
A full fix keeps an edit saved but unseen until all that it rests on has come, or refuses its stamp until then. Edits would have to carry that set between edges, and a commit could no longer be read at once. We did not build it.

**Tests.** `a_stamp_removes_a_row_that_its_edge_knows_only_as_removed`, `a_stamp_does_not_repeat_the_removal_of_another_key` and `known_issue_an_older_row_shows_until_a_write_of_several_rows_arrives`.
