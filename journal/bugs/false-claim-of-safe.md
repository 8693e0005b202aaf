# A cut-off keeper believed a phone which said that its batch had been safe

**How it showed.** A hostile phone had a later batch copied, and gave the batch before it to a keeper that was cut off, marked as safe. Other phones were sent that count from one disk.

**Cause.** [An earlier fix](resent-batch-holds-back-a-safe-one.md) took the phone's word, so that a batch which is sent again would not hold back a safe one behind it.
Under both bugs lay one mistake: the keeper called the later batch safe because it had two copies, though it could not show it.

**Fix.** The mark is gone, and the keeper withholds both batches until the first has a second copy. Nor does it call the later one safe while that waits behind a gap or behind a lone batch
(`Delivery::vouched_receipt`). The phone sees the gap in the receipt, and sends what the keeper lacks in the same sync. With any link, both batches are then safe and shown. Without one, the later batch stays saved.

**Tests.** `a_cut_off_keeper_does_not_call_safe_what_it_keeps_from_current_phones`, `a_batch_behind_a_gap_is_safe_and_shown_after_one_sync_at_a_keeper_with_a_link`,
`a_batch_is_not_sent_to_other_phones_because_a_later_one_has_a_second_copy`, `a_phone_with_a_voucher_keeps_no_other_from_being_current`, and the case `safe_count_is_kept_from_phones`.

**Cost.** In that history, phones get the counts only when the keeper has a link again. A batch behind a gap is safe only once the phone has closed the gap, which it did before too.

**Wrong guesses.** Our first fix went on calling the later batch safe, and called no phone current meanwhile, if that batch had [a voucher](carried-batch-behind-a-gap.md). But just after an upgrade or
`rotate seal-key --finish` an honest phone has none, so other phones were current without a count that their edge had called safe. And a hostile phone that did have one could keep all others from being current. That is deleted.

Not built: to release the batch on the voucher alone. That proves that some body was safe under the stamp, and not that this one was.
