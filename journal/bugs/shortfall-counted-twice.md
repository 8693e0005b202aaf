# Open: a clone's add can count twice at a keeper that has just lost its disk

**How it showed.** Seed 60500193 of `driftwood-lab sim --changes --upgrades` showed a count of 10 where 6 had been written.

**Cause.** A phone and its clone used one stamp. The keepers counted one body, and a carrier had shown the other, with an add of 5. The carrier [made up the difference](forked-stamp.md), as a batch of its own.
That is sound only if no keeper ever counts the skipped body. But a keeper was wiped before that batch had folded. With no marks, it counted whatever it was offered: the skipped body, and the difference too.

**Why it is open.** A wiped keeper must count batches before it has heard its mates, or a cut-off one would count nothing. If it only held back the difference, it would add that later, to a total that has the body already.
To drop that total instead would undo the rule that keepers take the greater of their totals. A sound fix needs a difference that names the stamps it stands for, which changes what is stored and how every book counts. We did not build it.

**Test.** `known_issue_a_keeper_that_is_wiped_as_a_shortfall_is_made_up_counts_it_twice`. The simulator does not excuse it.

**Wrong guess.** We first suspected the comparison of keepers' totals, which was the newest code. A trace showed that none had raised a total.
