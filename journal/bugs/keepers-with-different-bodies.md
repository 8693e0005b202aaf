# Keepers that had counted different bodies under one stamp differed for good

**Mostly overturned:** keepers now [count both bodies](../whole-writes.md#twins), and compare totals only as a last resort.

**How it showed.** A phone gave each keeper another body under one stamp, with no fault at all. Each keeper then took its mates' totals for lost ones.
Honest adds to those keys were put in doubt, `status` called the ledger short, and one lost disk hid later counts. A phone that is cloned with its witness does the same.

**Cause.** Keepers compared only marks, and sent no totals when those were equal. But the ledger publishes the greatest total of any keeper.
Also, a keeper that adopted a mate's state dropped the body that it had itself counted and shown.

**Fix** (`ledger/comparison.rs`). At equal marks, a keeper takes the greater of its own total and its mate's, for each key. Each is a sum of distinct updates below those marks, so nothing counts twice.
It asks when it has folded the note of a fork, or any other filler, and when its ledger's totals stay above its own. The second covers bodies whose hashes collide. Neither needs a roll call.
Before it adopts a state, it adds what it has counted up to that state's marks.

**Tests.** In `hostile.rs`: the four `two_bodies_…`, `keepers_compare_their_totals_though_these_never_rest_and_an_edge_is_silent` and `a_keeper_that_was_left_out_of_a_pact_keeps_the_body_that_it_has_shown`.

**Cost.** A keeper that covers a mate is now always sent its totals. It folds nothing during a comparison, which takes one or two questions to each mate. The next begins no sooner than 4 s later.

**Wrong guesses,** not built. To ask mates before calling an excess lost, and no more: the counts would still rest on one disk. To let one body win: each keeper has shown its own, and reads would go back.

**What is left.** A disk that is lost before the comparison is [a known issue](../../docs/known-issues.md#security).
