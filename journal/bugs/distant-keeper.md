# A wiped edge answered without a safe count that it had carried to a distant keeper

**How it showed.** In a scripted history of twelve edges. A carried an add to a keeper of another ledger, and called it safe. The keepers were cut off, and A was wiped. It caught up from its quorum, and answered without the add.

**Cause.** Beyond nine edges, most keepers are outside an edge's quorum. Their copy made a batch safe all the same, on the assumption that its count would come back through the tree.

**Fix.** The keeper's answer has totals that count the batch. The carrier hands them to a member of its quorum, a mate if it can, and says "safe" once that member has stored them.
If it reaches no member, it says "saved", as it does of an edit. An independent check found that the first fix also took totals that lacked a batch behind a gap.

**Tests.** `a_wiped_edge_answers_with_a_safe_count_that_it_had_carried_to_a_distant_keeper` and `a_distant_keeper_alone_does_not_make_a_carried_batch_safe`.

**Cost.** Nothing up to nine edges, or for a batch at its own keeper. Otherwise one more round trip before "safe", with a total for each key of the batch, and a commit at the member. It was not measured under load.

**Wrong guesses.** On paper, we first gave the member the batch itself. But a member shows a carried batch only once the keepers have been silent for a while, and drops it when they have folded it, before their totals come.
And to wait for every keeper that an edge has used would be to wait for most of a large cluster.
