# A keeper skipped a batch that it held

**How it showed.** After a seal or a restore, a phone said that it had nothing up to some place, and the keeper moved its mark there. A batch from the middle of that gap was on the keeper's disk, and never counted.
A history of `sim --restores` with extra batches behind a gap showed it.

**The cause.** The filler went from the keeper's mark to the end of the gap in one step. Only a gap that is filled after a roll call stopped at the first batch held.

**The fix.** Every filler stops at each batch that the keeper holds, which is then counted.

**The test.** `a_keeper_counts_the_batch_that_it_holds_in_the_middle_of_a_gap`.

**The cost.** None. A batch that another edge still carries when the gap is filled is skipped, as before.
