# A cut-off edge did not show a stamp that it had saved

**How it showed.** An add was prepared at one edge, and committed at a cut-off edge of another ledger. That said "saved", and showed nothing until the heal (`cut_off_edge_hides_a_stamp_that_it_saved`).

**The cause.** A carrier summed only the batches that were safe. And it could not add that sum to the total that it knew, which might have them.

**The fix.** If no keeper has answered by the time the client is told, the write goes into the sum. While it is lone, devices are sent the totals from before it, and no totals leave the edge.
A stamp also carries its ledger's safe totals from just before it was made. It is provably outside those, so the carrier adds it to them.

**The tests.** The case, and `a_cut_off_edge_shows_the_stamps_that_it_has_saved_and_sends_them_to_nobody`.

**The cost.** A stamp grows by 8 bytes for each key and each level of the tree, up to 32 KB. One that would grow more carries no totals.

**What is left.** A total that the carrier has heard since the stamp was made may have the stamp, so the greater of the two shows.

**A wrong guess.** That the levels which a stamp already had would do. They count the preparing edge's lone batches, and would have stood above the ledger if that edge were lost.
