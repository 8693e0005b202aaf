# An update behind a destroyed one never counted

**Overturned:** writes now [count in any order](../whole-writes.md), so nothing waits behind a gap, and there are no vouchers.

**How it showed.** A phone's first add is safe on two edges, and its second reaches a third. Both disks are lost, and the phone is restored from before either. The second add was on three healthy disks, and never counted.

**Cause.** A writer's mark has no holes. Keepers skip a gap only when the writer says that it has let go of it, and this phone never did.

**Fix** (`ledger/stranded.rs`). The mark stays, and the keepers show the sum of the batches behind the gap beside their totals. If the phone comes back, those leave that sum and count as ever.
It takes [a voucher](carried-batch-behind-a-gap.md) that the missing updates were safe, and a roll call that does not find them. A keeper then notes how far the batches reach, under a mark of its own, which its mates copy.

**Tests.** `an_update_behind_a_destroyed_one_counts_and_hides_nothing_whatever_is_lost_next` and `both_count_once_if_the_phone_comes_back_with_the_first`.
`sim --double-losses` now plays this history, and the simulator excuses an update behind a destroyed one only if that one was never called safe.

**Cost.** The batches stay on the keepers' disks, as they did, and their sums in memory. In a cluster that has ever lost a disk, a gap that lasts 5 s begins a roll call.

**Wrong guesses.** To skip the gap after a roll call: the phone may only be offline, with the last copy of a safe add. To count any early batch: a hostile phone could close its gap with smaller updates,
and hide honest counts with no fault at all. With a voucher it can have such a gap only if disks are really lost.

**What is left.** A batch with no voucher waits as before. It is a later piece of an upload whose earlier piece was only saved, so it was not safe either. Or its phone has had no safe sync since Driftwood was upgraded, or since its voucher's seal key was dropped.

## Under a seal

That is still open. Seed 97500922 of `sim --seals --slow-links` showed it after the last fixes. A sealed book strands nothing, so the safe batch waits for good, and `ledger doubts` lists it as missing.
So it was in seed 97501800. A phone's first six updates died with the ledger, and were not in its summary. Its next two were safe on five disks, and it was then restored from a backup. No keeper counted those two, and all three listed them.
If a carrier has shown that batch, its total stays, and [hides later adds](lost-totals-that-still-hide-adds.md#under-a-seal).
A fix must pass the stranded batches through the seal, which may leave some of their updates out, and take them off that list. We did not try it. *Shown by* `known_issue_a_sealed_ledger_leaves_out_a_safe_add_behind_a_destroyed_one`.
