# Keepers overlook a carrier's lost sum while other ledgers count

**Overturned** by [only-keepers-count](../only-keepers-count.md): carriers no longer count, and what this entry leaves open about them is closed.

**How it showed.** In seed 97510921 of `driftwood-lab sim --double-losses --slow-links`, four safe adds of 1 took a count from 19 to 20. We logged each edge's totals and excesses for the key.

A cut-off carrier had shown a stamp of 3 on top of its prior total of 14, which had an add of 10 that then died with two disks. So it held 17 for ledger 0, which came to count 13. Ledger 1 had 2.
The keepers saw a root of 19 above their 15, and found it lost. A restart made them search again. Meanwhile ledger 0 counted three of the four adds, and ledger 1 the other.
That made 19, so the keepers [took the adds for the lost ones](lost-totals-that-still-hide-adds.md), and called all four safe. But ledger 0 was at 16, still under the carrier's 17, and the carrier's root had moved on to 20.
With 20 s between the restart and the adds, the history passes.

**Cause.** A carrier's bound never goes to its ledger's keepers. They see it only in a total above their ledger, which they keep as a fixed number, though it rises with every add to the other ledgers.
Once those have counted as much, the excess seems passed, and is dropped. The higher total comes with the next comparison of totals, which waits until they are at rest.

So it needs no restart, and no open search. In the test, the keepers have found a sum of 10 lost. Another ledger then counts two adds a second for that key, and after 5 s they have dropped the excess.
After 30 s an add of 3 is called safe. Every edge ends at 80, where 83 is due. If the other adds pause first, it is only "saved".
While they went on, the keeper that we logged also showed its count without that sum. It rose to 80 within 3 s of the last add.

**A fix** would tell keepers the bounds for their own ledger, apart from its totals, and measure the excess there. We have not built it.

**Test.** `known_issue_adds_to_another_ledger_make_keepers_overlook_a_carriers_lost_sum`.
