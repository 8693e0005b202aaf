# An edge that had caught up gave phones no edit to carry

**Who found it.** An independent check of recorded histories.

**How it showed.** A phone synced at an edge that had caught up on a large import, and crossed a split. It was never current there, for want of one small edit.

**Cause.** A difference of states has the unsettled edits beside it, one by one. But those are only the safe ones. The small edit was lone until that very answer, so it came merged into the difference, which no device can carry.

**Fix.** The newest lone edits come one by one too.

**That fix was once undone,** because an independent check guessed that those edits then lack their predecessors, so that a phone could carry half a write. Its case, `phone-carries-half-a-write-from-a-caught-up-edge`, passed with the fix too, so the guess was next taken for wrong.
It was right. An edit is merged ahead of the difference, and noted only the predecessors that were safe at that moment. The same held of safe edits, without the fix. What an edit rests on is now worked out when a device is first given it.

**Cost.** Up to 256 KB more in the last page of a transfer.

**Tests.** `caught-up-edge-gives-phones-no-edits-to-carry`, and `an_edit_that_came_beside_a_difference_is_not_carried_past_what_it_rests_on`.
