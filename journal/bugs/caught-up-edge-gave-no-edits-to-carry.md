# An edge that had caught up gave phones no edit to carry

**Who found it.** An independent check of recorded histories.

**How it showed.** A phone synced at an edge that had caught up on a large import, and crossed a split. It was never current there, for want of one small edit.

**Cause.** A difference of states has the unsettled edits beside it, one by one. But those are only the safe ones. The small edit was lone until that very answer, so it came merged into the difference, which no device can carry.

**Fix.** The newest lone edits come one by one too (`edits/transfer.rs`).

**Cost.** Up to 256 KB more in such an answer.

**Test.** `caught-up-edge-gives-phones-no-edits-to-carry`.
