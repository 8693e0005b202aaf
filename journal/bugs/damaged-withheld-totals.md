# A damaged record of safe totals was read as an empty one

**How it showed.** In a simulated history of upgrades on full and rotting disks, an edge read a record that did not decode, and went on.

**Cause.** `ledger/withheld.rs` stores either nothing or a list of totals under a batch's name, and took any failure to decode for the first.

**Fix.** Only an empty record stands for no totals. Any other that does not decode is reported as damage, which stops the edge.

**Test.** Seed 127 of `new_files_among_every_fault_break_no_promise`, for as long as it plays that history. The simulator's disk fails any damaged read that is not reported.

**Cost.** None.
