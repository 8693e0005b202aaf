# After a seal or a restore, any token could leave marks without limit

**How it showed.** 300 empty uploads that reported lost updates left 9,600 marks on each keeper, for good. A token that could write nothing did it too.

**Cause.** The report was charged after the request had been admitted, and an empty upload was free, so it was always admitted.

**Fix.** The report is part of the price that is admitted. It is ignored if the role may write nothing (`clients/sync.rs`).

**Test.** The case `free_writers`. **Cost.** None.
