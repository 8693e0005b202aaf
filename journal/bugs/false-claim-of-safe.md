# A cut-off keeper believed a phone which said that its batch had been safe

**How it showed.** A hostile phone had a later batch copied, and gave the batch before it to a keeper that was cut off, marked as safe. Other phones were sent that count from one disk.

**Cause.** [An earlier fix](resent-batch-holds-back-a-safe-one.md) took the phone's word, so that a batch which is sent again would not hold back a safe one behind it.

**Fix.** The mark is gone, and the keeper withholds both batches until the first has a second copy. If the later one came with [a voucher](carried-batch-behind-a-gap.md), the keeper
may have called it safe. It then gives its lists, and does not call them current (`Ledgers::withholds_safe_counts`).

**Tests.** `a_batch_is_not_sent_to_other_phones_because_a_later_one_has_a_second_copy`, `no_phone_is_current_while_a_batch_that_is_sent_again_holds_back_a_safe_one`, and the case `safe_count_is_kept_from_phones`.

**Cost.** In that history, phones get the counts only when the keeper has a link again.

At first any longer batch over safe ones had the keeper say "not current", as an independent check found. Now only one that closes a gap does (`a_longer_batch_over_safe_ones_keeps_no_phone_from_being_current`).

**What is left.** Without a voucher the keeper cannot tell the honest phone from the hostile one, and calls its lists current without the later batch.

**A wrong guess,** not built. To release the batch on the voucher alone. That proves that some body was safe under the stamp, and not that this one was.
