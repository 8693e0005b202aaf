# Adds that passed a lost total during the search for it were called safe

**Fixed: see [the last section](#the-fix).** The rest describes `9cbd458`, and names tests that have since become ordinary ones.
Its claim that what is left errs only towards "safe" [was wrong](judging-a-passed-total.md).

**How it showed.** `driftwood-lab sim --double-losses --slow-links` failed at seeds 50020227, 60501310 and 73100040. Both disks of a safe add were lost after its total was published.
New adds took the count past that total before every edge had answered the search for its batch. In the last seed, the keepers had found the total lost already, and a restart made them search again.
So it was in seed 97510921, where [a carrier's sum](carriers-lost-sum.md) had a part too.

**Cause.** The keeper takes the new adds for the lost ones, sent again, and calls them safe. A batch does not say whether it was ever sent before, and a restored phone cannot know. What a search has found is only in memory.
So is what it holds back meanwhile: an independent check restarted a keeper during the search, and an add of 3 under a lost total of 5 was then called safe.
So is such an add in the four rounds after a report has brought the total, while the keeper takes that to have overtaken its batches. We saw it 3.5 s after the keeper had heard, and not 3.8 s after.
To hold adds back at once would delay "safe" whenever a total is ahead of its batch, which is common. A total that a comparison brings is suspected at once.

**What we tried** (`4a48979`, `69d5103` and `379f83e`). The keeper put such adds in doubt, if the total had stood for four rounds, and two disks might have been lost since the last roll calls. That cured the scripted histories, but for those four rounds.

**Why we took it out.** No edge can tell a lost witness from an old disk, so two power cuts counted as two lost disks. In 2 of 48 histories of an independent check (6034 of `--mix admin`, and 7044 of `--mix phones`), a phone then reported a dozen adds in doubt that each counted once.
In 7044 no disk was lost at all, and the phone had been told "safe". We did not trace those two runs, but a replay of the first in the simulator showed this rule at work: the missing batches came from a mate that was catching up, and so explained nothing.
Asking for the roll calls sooner did not cure the replay. So the rule took back "safe" under ordinary faults, to cure part of a bug that needs two lost disks.

A sound fix needs a mate's proof that it had the batch before the total was published. To store what was found lost and what is held back would cure the restarts alone. We built neither to the end.

**Tests.** `known_issue_an_add_that_passes_a_lost_total_during_the_search_is_called_safe`, `known_issue_an_add_that_passes_a_lost_total_just_after_a_restart_is_called_safe`, `known_issue_a_keeper_that_restarts_during_the_search_calls_a_hidden_add_safe` and `known_issue_an_add_under_a_lost_total_is_called_safe_for_four_rounds`.
Two stories that failed under that rule guard against its return: `one_lost_disk_and_one_lost_witness_put_no_add_in_doubt` and `an_add_that_is_sent_again_under_its_own_total_is_safe_after_two_power_cuts`.

The simulator counts most such histories apart, as `lost_totals_passed_unjudged`, so that they do not drown other failures. An independent check objected that this makes its check less strict, and it does.

## Under a seal

Seed 97510763 of `--seals --slow-links` met the restart after a seal. We logged each edge's totals and excesses for the key.

1. A ledger lost its three disks, with two adds that it had published. An empty keeper then prepared a larger add, whose stamp had the published total as its prior.
2. A carrier showed that stamp on top of the prior. At the keepers it passed the published total, so the seal kept nothing of the two lost adds. They lived on only in the root.
3. At 57.8 s the sealed ledger counted two adds of a phone under that excess. Two keepers held them back. The third had only just heard the total.
4. At 65.4 s every edge was restarted, with the search still open. It ended at 71 s, with nothing held back any more.
5. At 89.6 s the phone was told that its adds were folded. The count never rose by them.

With that restart 20 s later, the phone is told that the add is in doubt, and the history passes. `ledger doubts` [does not list such adds](found-by-reading.md#doubts-under-an-old-disks-totals) either way.

Seed 97511422 of the same kind met the four rounds, in a ledger that had lost nothing. A carrier had shown four adds for the lost ledger, and the seal left them out, since they lay [behind a destroyed one](update-behind-a-destroyed-one.md#under-a-seal).
The healthy ledger's keepers first saw that as an excess at 46.6 s, when the layout gained the successor. We infer from `Tree::reshape` that they dropped the carrier's bound then, and kept the root.
At 47.1 s they counted a phone's add of 4,096 while they still took the total to have overtaken its batches. It was called safe at 47.3 s, and the count never rose by it. In a script of the same steps the add was only "saved", so the test plays the seed.

*Tests:* `known_issue_a_sealed_ledger_that_restarts_during_the_search_calls_a_hidden_add_safe` and `known_issue_what_a_seal_leaves_out_hides_a_safe_add_to_another_ledger`.

## The fix

[Totals now wait for three disks](../three-disks.md), so all of this takes three lost disks, or both of a pact. For those:

- **Restarts.** Each book stores its open and lost excesses, and each writer's updates that are held back.
- **The four rounds.** An excess at the leaf is suspected at once. A total now leaves its keeper only after its batches are on three disks, so in a healthy cluster no mate is behind it. Above the leaf, totals still overtake reports whenever a read token is reached,
  so the four rounds stay there, but only while no disk is known to have been lost since a roll call. A keeper looks for excesses before it counts the next batch, and also while it catches up.
- **Passing.** The keeper that published a total has had that much ever since, unless it lost its disk. So the keepers tell each other the totals that they are short of, and answer with their count when they heard each, and what carriers' backlogs have brought since.
  A passed total is lost only if the greatest such count and all those backlogs together fall short of it. A power cut cannot cause that, which was the fault of the rule that we took out.

Designs for passing that we worked through on paper, and dropped:

| Design | Why not |
|---|---|
| Doubt if two or three seats have had new lineages | Power cuts look the same |
| A flag on each batch, "counted under no excess", and only flagged batches explain a total | Under load two keepers each hold batches that the other's excess needs, and neither clears them. Breaking the cycle takes numbered eras for each keeper |
| A mate vouches for each batch that is held back | Keepers count in different orders, so each vouches for the batch that the other holds back |
| Hold back by refusing to fold | The roll call waits for folding |
| Replicated notes for holding and releasing | Two more marks for good, for each phone that meets a passing excess |

What is left errs towards "safe", and only when the count has passed the total, so that it is exactly the sum of the writes that edges hold. [The promises](../../docs/promises.md#where-the-promises-stop) state it.
The simulator's excuse `lost_totals_passed_unjudged` is gone.
