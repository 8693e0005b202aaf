# Under steady load a lost total was never found, and hid every add

**How it showed.** Seed 92600502 of `sim --absences --slow-links` missed the limit of 30 s by a second: a cloned phone was not yet current. The trace showed some twenty epochs after healing, the last at 24 s.
That suggested a worse case, which a script confirmed. Two keepers lose their disks after a total of 600 has got out, and a phone goes on adding 1 every 100 ms.
The third keeper never heard of that total. For a minute it counted up from 0 while every other edge showed 600, so it would have listed an ad that was past its cap. And it called all 600 hidden adds safe.

**Cause.** Whenever a total may have hidden an add, an edge begins an epoch, so that phones check their numbers. But roll calls count only within an epoch, since a *lost disk* must void them.
So each hidden add voided the call that would have found the loss. That call is also what brings the total to the third keeper, since edges compare their totals only at rest.
In the seed nothing was hidden. Edges recovered one after another on slow links, and each took its late batches for hidden adds.

**Fix** (`edge/lineages.rs`). Those epochs lose no disk, so they are counted apart, as *promotions*. Phones are told a digest of both, and roll calls and tickets ignore the promotions.
An independent check then saw that a tie of lineages elsewhere could swallow a promotion, as it could before. An edge that hears of such an entry now promotes again.

**Tests.** `a_lost_total_is_found_though_adds_go_on_under_it`, and the seed, in `cloned_phones_are_soon_current_while_edges_recover_one_after_another`. Both fail without the fix. So does `a_promotion_is_not_swallowed_by_a_tie_that_its_edge_had_not_heard_of`. The planted bugs are `promotions-void-roll-calls` and `tie-swallows-a-promotion`.

**Cost.** One to ten bytes in a hello. The protocol is now version 5, and storage version 6. A phone whose adds are hidden is now reset while the load goes on, and may be so every few seconds until the count passes the total.

**Wrong guesses.** We had blamed [the debt for roll calls](roll-call-debt.md), but some edge could always afford the next one. We then tried to stop watching the surplus after a recovery, which cured the seed.
But nothing else notices an add that a sealed total hides, and a test said so.

**Why no sweep found the worse case.** Random histories stop their writes before they judge, and their lost totals are passed by a few adds.
