# A phone keeps its lost adds to a tally that it may only write

**Since then:** `known_issue_a_phone_keeps_its_lost_adds_to_a_tally_that_it_may_only_write` is no longer an expected failure. The rest is as it was written.

**How it shows.** A phone's adds are folded, and their ledger loses all three disks before any other edge has heard of them. The phone's `value` goes on counting them, and its syncs are current.

**The cause.** An edge ignores claims about a tally that the role may not read, so nothing tells the phone.

**The answer.** `value` of such a tally is defined as what the device has written. It never was the cluster's total there, since the device is never told other writers' adds either, and the old test's
demand, that it stay below that total, could be met only by telling a role something that it may not read. We weighed three ways to do that, and built none.

- *Judge the claim after all.* Each verdict is one bit of the total, so a phone could search for it.
- *Ask whether the ledger still has the phone's writer, through the claim of a gap.* That gives no total away. But keepers then skip the gap, and a backup of the phone could no longer bring the lost adds back.
- *Ask all three keepers for the writer's mark, after a roll call.* That is sound. It needs a new question between edges, and a list on the phone of the writers that it has let go of.
  And the reset that follows takes every such number to 0, also those whose adds were not lost, since the phone does not remember which writer added to which key.

**The test.** `known_issue_a_phone_keeps_its_lost_adds_to_a_tally_that_it_may_only_write`.

**It is open again,** since that definition proved no limit. The third way was then built. The phone notes the last 16 runs that keepers call folded, and its checks claim those. The edge asks a keeper as for an empty upload, so it needs no new question, and asks again after a roll call.
That passed the strict test. It was not taken, because a phone then keeps a trace of writers that it has let go of, which `more_writers_than_fit_in_one_request_are_all_delivered_and_forgotten` forbids. It should note only the writers that wrote such a tally.

**It is fixed** in that way, [with no change to edges](what-a-phone-keeps.md#lost-adds-to-a-tally-that-it-may-only-write).
