# The third copy of a book came too late, and cost two other things

**Since then:** `known_issue_a_copy_that_comes_after_the_log_is_full_is_stranded` is no longer an expected failure. The rest is as it was written.

An independent check of [the third copy](totals-of-a-pair-hid-adds.md) found all four on real processes.

## Keepers folded on, and could never adopt it

`retiring-a-lost-pair-ignores-the-third-copy` and `stop-waiting-strands-the-third-copy`: a pair had folded 100 and lost both disks. Its successors folded a phone's 30 before they heard the holder. The count stayed 100 for good.
A keeper adopts only a book that covers its own, and neither new keepers nor those that are told to stop waiting wait for the holder.

| Design | |
|---|---|
| Fold nothing until every edge has answered | One dead edge then fills the keepers' disks and stops the export, after any power cut. |
| Add the two books | Wrong if they overlap. They do as a rule, since a phone keeps what a pact has folded, and sends it again. |
| **Log what is folded meanwhile, and add to the copy what it lacks** | Chosen. Nothing waits. |

The log begins when two keepers are in doubt together, and is erased a minute or so later, once a roll call has heard every edge.
The test is `a_copy_that_comes_late_is_merged_with_what_the_keepers_have_folded_since`, with an overlap and with restarts.

Cost: one roll call, and a second write of each batch until then. The log takes up to 256 MB. If the holder stays away for longer than that lasts, the log is erased, and the copy is stranded as before: `known_issue_a_copy_that_comes_after_the_log_is_full_is_stranded`.

## A stamp from a side of two had no prior

`stamp-from-a-pair-hides-its-own-add`: while any of a book was bare, none of its totals went into a stamp. Each checkpoint of a book in a pact now stores its totals a second time, unless it is bare, and stamps carry those.
A fold that may make it bare is preceded by a checkpoint. The test is `a_stamp_from_a_side_of_two_has_the_total_that_three_keepers_had_folded`.

## An old stand-in never let go

`old-stand-in-keeps-every-batch-of-a-pact`: a carrier of `2c0f1acd` understands only "folded", and takes one keeper's word for it. The model demands both partners' copies.
So the keeper now asks its partner in the carrier's place, and says "folded" at the carrier's next question. That costs a round trip for each such batch.
