# Open: an edge that has caught up gives phones no edit to carry

**Who found it.** An independent check of recorded histories.

**How it showed.** A phone synced at an edge that had caught up on a large import, and crossed a split. It was never current there, for want of one small edit.

**Cause.** A difference of states has the unsettled edits beside it, one by one. But those are only the safe ones. The small edit was lone until that very answer, so it came merged into the difference, which no device can carry.

**A fix that we undid.** The newest lone edits came one by one too. An independent check of that showed that they then lack their predecessors, so a phone carried half a write across a split. `phone-carries-half-a-write-from-a-caught-up-edge` guards against that.

**Cost.** None, since it is undone.

**Test.** `caught-up-edge-gives-phones-no-edits-to-carry`.
