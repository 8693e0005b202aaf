# A cut-off keeper believed a phone which said that its batch had been safe

**Overturned:** writes now [count in any order](../whole-writes.md), so nothing waits behind a gap, and there are no vouchers.

**How it showed.** A hostile phone had a later batch copied, and gave the batch before it to a keeper that was cut off, marked as safe. Other phones were sent that count from one disk.

**Cause.** [An earlier fix](resent-batch-holds-back-a-safe-one.md) took the phone's word, so that a batch which is sent again would not hold back a safe one behind it.
The keeper also called the later batch safe because it had two copies, though it could not show it.

**Fix.** The mark is gone, and the keeper withholds both batches until the first has a second copy. Nor does it call the later one safe while that waits behind a gap or behind a lone batch
(`Delivery::vouched_receipt`). The phone sees the gap in the receipt, and sends what the keeper lacks in the same sync. With any link, both batches are then safe and shown. Without one, the later batch stays saved.

A carrier that reaches no keeper sees no gap, and may still call the later batch safe. So if that batch has a second copy and [a voucher](carried-batch-behind-a-gap.md), the keeper
gives its lists meanwhile, and does not call them current (`Ledgers::withholds_safe_counts`).

**Tests.** For "saved", `a_cut_off_keeper_does_not_call_safe_what_it_keeps_from_current_phones` and `a_batch_behind_a_gap_is_safe_and_shown_after_one_sync_at_a_keeper_with_a_link`.
For "not current", `no_phone_is_current_while_a_batch_that_is_sent_again_holds_back_a_safe_one`. For the false claim, `a_batch_is_not_sent_to_other_phones_because_a_later_one_has_a_second_copy`.
The case `safe_count_is_kept_from_phones` now passes vacuously, since its later batch is no longer called safe. The test for "not current" guards that promise in its place.

**Cost.** In that history, phones get the counts, and are current, only when the keeper has a link again. A batch behind a gap is safe only once the phone has closed the gap, which it did before too.

**What is left.** Two [known issues](../../docs/known-issues.md). Just after an upgrade or `rotate seal-key --finish` an honest phone has no voucher, and the keeper is current without a batch that a carrier has called safe.
And a hostile phone with a voucher can keep others from being current at a cut-off keeper.

**Wrong guesses.** That "saved" made "not current" needless. We deleted it, and an independent check found the history with carriers.

That only a batch which a carrier has handed over can have been called safe. One that came from the phone has a copy on a stand-in, and the phone may take it to a carrier once the keeper is cut off. The test plays both.
To the keeper, the second looks just like the hostile phone.

Not built: to release the batch on the voucher alone. That proves that some body was safe under the stamp, and not that this one was.
