# A clone's add counted twice at a keeper that had just lost its disk

**Overturned** by [only-keepers-count](../only-keepers-count.md): carriers no longer count, and what this entry leaves open about them is closed.

**How it showed.** Seed 60500193 of `driftwood-lab sim --changes --upgrades` showed a count of 10 where 6 had been written.

**Cause.** A phone and its clone used one stamp. The keepers counted one body, and a carrier had shown the other, with an add of 5. The carrier [made up the difference](forked-stamp.md), as a batch of its own.
That is sound only if no keeper ever counts the skipped body. But a keeper was wiped before that batch had folded. With no marks, it counted whatever it was offered: the skipped body, and the difference too.

**Fix** (`ledger/shortfall.rs`). No difference is added any more. The carrier sends its sum, and how far that reaches in each writer's sequence. A keeper that has folded so far takes the greater of the sum and its own total.
Both are sums of distinct updates below its marks, so this is [the rule by which keepers merge their totals](keepers-with-different-bodies.md), and holds whichever bodies a keeper has counted.
The keeper leaves a note, on which all three compare their totals. The carrier keeps its sum until two keepers have it.

**Tests.** `a_keeper_that_is_wiped_as_a_shortfall_is_made_up_counts_it_once`, which counted 2,000 for 1,000 without the fix; `a_shortfall_stays_made_up_whichever_keeper_is_wiped`; and `a_keeper_that_has_yet_to_count_a_carried_batch_does_not_take_its_sum`. The seed is in CI.
The simulator no longer takes made-up amounts off a total before it looks for a doubled write.

**Cost.** A question holds the sums as well as their keys, and its answer no totals. Each shortfall costs a checkpoint and a comparison.

**Wrong guesses.** We first suspected the comparison of keepers' totals, which was the newest code. A trace showed that none had raised a total.
Then we thought that the difference must name the stamps that it stands for. But no book knows which body a mate's total has counted.

**What is left.** Keepers may raise their totals at different marks. Until they have compared, the first one alone has the adds in between on top of the sum.
That lasts seconds, or as long as it is apart from its mates. If its disk is lost meanwhile, as many later counts are hidden, as with [any body that only one keeper has](../../docs/known-issues.md#security). Nothing counts twice.
`known_issue_adds_on_top_of_a_carriers_sum_hide_later_counts_if_their_keeper_is_lost` shows it, and `keepers_that_take_a_carriers_sum_at_different_marks_hide_no_later_count` is the same history without the loss.
