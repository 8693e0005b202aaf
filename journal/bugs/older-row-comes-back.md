# An older row came back until the write that removed it arrived

**How it showed.** An independent check inserted one row three times, each after seeing the one before, while B could not send. The first was made at C. The second was prepared at C and committed at B.
The third was prepared at B and committed at D. D showed the third, then the first, and the third again once the network had healed. No disk was lost.

**Cause.** An insert or a delete [repeats the removals of its key](../what-a-write-rests-on.md), so that it can stand alone. B never had the first row, so it did not know which key the second insert had taken it from.
The third therefore only *rested on* the second. That delays "safe", but not showing. D took the first and the third for concurrent, and showed the one with the greater dot.
Any other removal that an edge does not list can do the same: one beyond the last 16 of its key, or from before the checkpoint that the edge started from.

Plain writes were mostly spared, since an edge that fetched an edit first asked that peer for those that it named. But an insert names no delete whose removal is not listed.

**A first fix** guessed the key of a row that had not arrived, if the write was one insert or one delete. That left writes of several rows, deletes that found no row, and all unlisted removals.

## The options

These were weighed on paper.

| | Why not |
|---|---|
| Rank inserts by a version | A delete leaves nothing to rank |
| Repeat every death of unknown key | It removes other keys' rows without their replacements |
| Deferred removes: an edit carries its key and causal context, and kills matching rows on arrival | Up to 3 KB in each edit, so phones carry 85 edits and not 1,400. One lost dot keeps a remove for good |
| List every removal that is not yet on all edges | While one edge is dead, each stamp of a busy key grows by three bytes for each earlier write. And "on all edges" is judged by counting rounds, on which no answer may depend |
| Full causal delivery | One lost edit blocks all later ones for good |
| Refuse the stamp | A refusal for want of a network |

## The fix

An edit can reach an edge in four ways, and each now keeps one invariant: an edge that shows an insert or a delete has every removal of that key which its author had.

1. **From a peer's log.** The answer also names what the peer had before those edits, less what the asker is known to have, which hellos keep to a round or two. The asker keeps the answer
   until those have come. This is causal order *relative to the peer*, which has them all, so a lost edit blocks nothing. It replaces the chase of named predecessors.
2. **As a difference of states,** which is whole.
3. **From a phone.** An edge asks only if the phone carries all that it lacks. It now stops at the first edit that it cannot read.
4. **As a stamp.** A prepared edit lists the rows that it removes by key, which replaces the guess. For the removals that are still unlisted, the stamp is saved and not shown until they have come.
   If they died with a disk, a roll call finds that, and the stamp shows without them. The promises already allowed a stamp not to show while its edge lacks what it rests on.

**Cost.** A prepared insert or delete of an existing row grows by its key and about 15 bytes. A plain write does not grow. An edit that follows a concurrent one at its peer may wait a round trip for that.
A stamp that is committed far from its edge, after that edge has restarted in a partition, is now unseen until the sides meet, where it used to show.

An edge that retires takes no more edits, and no part in roll calls. We first had it show its waiting stamps at once, which left the bug in. It now hands them to two mates, where they go on waiting.

**Tests.** `no_older_row_comes_back_in_random_histories` judges every edge at every step, from reads alone. The scripts beside it, and `a_stamp_removes_a_row_that_a_write_of_several_rows_or_a_delete_of_none_has_removed`.
