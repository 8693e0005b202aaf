# Large batches that add nothing were nearly free, and could fill a cut-off keeper

**How it showed.** An independent attack sent a cut-off keeper batches of 50,000 adds of 0 to a known key, 106 KB each. It took all 435 that were offered.
By their price, one subject's credit was good for 30,000 of them, of up to 1 MB each, where `docs/security.md` promised eleven allowances of 4 MB.

**Cause.** A batch's bytes had a price only behind a gap. One that is in order is soon folded and dropped, but not while its keeper is cut off.

**Fix.** Any new batch costs at least 1 ms for 64 bytes, at its edge. For a write over HTTP that is the padded size, or the price would tell a writer the lengths in a set.

**Test.** `large_batches_that_add_nothing_cannot_fill_a_cut_off_keeper`, by a sync and by a write.

**Cost.** A typical return of 10 KB uses 0.2 s of a credit of ten minutes. A write over HTTP uses at least 0.2 ms for each operation. Roles that are not paced pay nothing.
