# Adds that passed a lost total during the search for it were called safe

**How it showed.** `driftwood-lab sim --double-losses --slow-links` failed at seeds 50020227 and 60501310. Both disks of a safe add were lost after its total was published.
New adds took the count past that total before every edge had answered the search for its batch. In the second seed, two adds of 1 passed a total that was 1 above its book.

**The cause.** The keeper took them for the lost ones, sent again, and called them safe. So did its mates, which took any batch from a mate for one that the total had overtaken.
And a keeper that restarted during the search forgot what it had held back, and called that safe too.

**The fix** (`ledger/excesses.rs`). The keeper cannot know, so it says "in doubt". It does so if the total has stood for four rounds, and two disks may have been lost since a roll call last found every total's batches.
A keeper that knows of such a total marks the batches that it passes on, and they then explain nothing at its mates. What it holds back is stored, and is in doubt after a restart.

**The tests.** In `sim/tests/excesses.rs`: `an_add_that_passes_a_lost_total_during_the_search_is_in_doubt` and the four after it.
The simulator's excuse `lost_totals_passed_unjudged`, to which an independent check had objected, is gone. In its place the simulator accepts these doubts, once two disks are in question, and only of the writers that a keeper has left undecided in that ledger.

**The cost.** An update that is sent again under its own total can be in doubt, though nothing was lost and it counts once. A disk whose witness was erased, and a retired edge's, must be taken for lost.

**A mistake in the first fix,** which an independent check found by reading. A wiped keeper counted no lost disk if its new lineage had won the tie at another edge before it heard of the old one.
Now the raised rank tells it (`a_wiped_edge_counts_both_lost_disks_whoever_wins_the_ties`).

**What is left.** The first four rounds: `known_issue_an_add_that_passes_a_lost_total_as_it_is_heard_is_called_safe`.
They begin again at each restart, since what a search has found is only in memory (`known_issue_an_add_that_passes_a_lost_total_just_after_a_restart_is_called_safe`).
Seed 73100040 of `--double-losses --slow-links` fails so, and the simulator does not excuse it. All three keepers had found a total of 12 lost, with 10 counted, when the judge restarted every edge.
Slow links drew out the second search, and two adds of 1 came in its fourth round. They were held back, but they took the count to 12, which passed for the missing batch. So they were called safe.
A keeper could store the totals that it has found lost, and give those no such grace. That would not cover a restart during the first search.

And the cost has no end: only roll calls clear a disk in question, and nothing asks for them (`known_issue_an_add_that_is_sent_again_is_in_doubt_after_two_power_cuts`).
We tried having an edge with two disks in question want three calls, once an epoch, in `forget_lost_disks`. That cured the story, and passed 600 fresh histories.
But seed 17 of `--seals --coarse-summaries --no-packs` then failed, with a keeper that "does not report" an add in doubt. We did not find why, so the change is left out.

**The cost, on real processes.** In seed 6034 of an independent check's `--mix admin`, a phone reported 13 writes in doubt that each counted once. One disk was lost, and another edge's witness.
The edges' counters were not recorded, so we replayed that run's adds, syncs, cuts and crashes in the simulator, without the phone's restore. In 8 of 18 timings a keeper left totals undecided, and in 2 the same phone was in doubt. With only one of the two losses, none of 12 did.
In the one that we traced, the keeper had heard its mates' totals across a partition. The missing batches then came from the mate that had lost its witness. A mate that is catching up marks all that it passes on, so they explained nothing.
The short form is `known_issue_a_new_add_is_in_doubt_after_one_lost_disk_and_one_power_cut`. Asking for roll calls did not cure the replay, even from the first disk in question.
Nor may that mate's batches be trusted: it could have taken them under a lost total.

**A wrong guess.** That the rule could hold from the moment that an edge has caught up. Batches are often still on their way then, and 2% of the histories with two lost disks put some in doubt for nothing. So did histories with only power cuts.
