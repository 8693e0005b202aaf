# Two saves hid an insert's fate

Independent checks found both sides (K2): a loss after the sync was not reported, and after a lost reply an insert that had counted was.

**Cause.** A state could not tell the two apart. One path took that for no loss, and the other for a loss.

**Fix.** [Lines](../rule-for-rows.md#lines), and one answer on both paths.

**Tests.** `insert-that-loses-to-a-rival-saved-again-is-not-reported`, `sale-that-counted-is-listed-as-overruled`. The exhaustive model now demands the exact fate of every insert.

The judge of `faults/independent/rows` held each agreement against reports that came later. It now allows a later report, if a rival's insert began in between.
