# A carrier showed a batch that its keepers would never count

**Overturned:** writes now [count in any order](../whole-writes.md), so nothing waits behind a gap, and there are no vouchers.

**How it showed.** In a partition, a hostile phone gave a carrier 1,000 behind a gap that it never closed. Every edge showed 1,000 for good, and an honest add of 5 left it at 1,000.
Two bodies under one stamp did the same, if the carriers restarted as the split healed.

**Causes.** A carrier took a phone's word that all before its batch was safe. And the sums that it had yet to compare with the keepers' were only in memory.

**Fix.** A receipt for safe updates with no gap before them has a *voucher*: a keyed hash of the writer and its place (`voucher.rs`). The phone stores it, and shows it with its next upload.
A carrier sums a batch only if it is its writer's first, follows one that is summed, has a voucher, or claims its gap. Keepers fill a claimed gap, so the carrier now sends them the claim even if they have the batch.
It stores each sum until it has been compared, and after a start sums its batches again.

**Tests.** In `hostile.rs`: `a_carried_batch_behind_a_gap_that_never_closes_hides_no_later_count` and the four that follow it.

**Cost.** About 12 bytes in each receipt and upload, two hashes at the edge, and one more small record in the phone's commit. A carrier writes each sum once after a partition.

**Wrong guesses,** not built. To fill every gap after a roll call: an honest phone may be offline with the last copy. To have phones send again all that is not folded: in a long partition that is everything, at each edge that they meet.
