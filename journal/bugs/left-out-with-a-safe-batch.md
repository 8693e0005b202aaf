# An edge was left out while it had the only other copy of a safe add

**How it showed.** By reading, and then in a scripted history. An add was safe on A and a stand-in, D. A lost D, and met its mate B again, but the batch was slow to reach B, as it is behind a long backlog.
A left D out, and was wiped. It answered without the add, though D still had it.

**Cause.** A mate notes an absence only once it has the edge's edits. Nothing did the same for batches.

**Fix.** An edge leaves out nobody new until each batch of its own ledgers that anyone has confirmed is also confirmed by a live member that counts.

**Test.** `an_edge_is_not_left_out_while_it_has_the_only_other_copy_of_a_safe_batch`.

**Cost.** One pass over the unfolded batches when an edge falls silent. While a backlog drains, a wiped edge may wait for a silent one that it would have done without.

**Wrong guess.** We first asked this of every batch that has a second copy. But one that has just come from a mate is unconfirmed for a round trip, so under load a dead edge was left out late. Two histories of `--absences` showed it.
