# The load tool counted a list as wrong that its edge had not called current

**How it showed.** Seven seconds after 1,000 edges were split, a light phone reported an ad at its cap. That is the fault which [ages](stale-lists-called-current.md) were meant to have cured.

**Cause.** A reply says `may_be_stale` in that case, and the library then tries another edge. The tool's real phones did so, but its light phones ignored the flag.

**Fix.** A light phone keeps such a list and tries another edge, which the report counts as a retry for "not current". Its sync must still end with a current list, and that list is checked.
The list that was not current is checked too, and may only be as old as one from an edge that the fault has hit. It must show the phone's own safe batch unless a fault holds that up, and each list must go forward from all before it. `attach` records it, and checks it likewise.
Independent checks objected to three earlier versions, which left it unchecked in whole or in part.

**Test.** Only `split-light.toml` reaches this on real processes: 1,651 such retries, and no wrong answer. No test in CI splits a cluster that is large enough, but `an_honest_run_passes_and_each_doctored_record_of_it_fails` plants such lists in a record of `attach`.

**Cost.** The tool now puts more load on a cluster that has just been split.
