# A keeper with an empty book hid the writes around it

**Overturned** by [only-keepers-count](../only-keepers-count.md): carriers no longer count, and what this entry leaves open about them is closed.

**How it showed.** An independent check retired an edge during a partition. On one side, the only keeper of a ledger was the edge that was taking over the seat. A phone's batch was called safe there and not counted,
and other phones were called current with an ad that it had capped. A script showed the same beside a wiped keeper. And a new edge that was cut off during `cluster grow` did not show its own adds. Nothing was lost, and all ended on healing.

**Cause.** An empty book publishes nothing until it has heard its mates, so that a new ledger can be told from a destroyed one. But its keeper still answered for the ledger.
A carrier sums the batches that it holds only while no keeper answers. So nobody counted them.

**Fix.** A keeper's answer says whether its book publishes, and if not, the carrier sums as if it were silent (`ledger/exchange.rs`).
A joining keeper that holds a safe batch calls no phone current. An edge stamps its own writes for another ledger until its own is whole, and shows them as any carrier does.
An independent check found that this showed only the first add to a key, since later stamps had no prior total to be added to. They now take the first one's (`ledger/carried.rs`).

**Tests.** `a_carrier_counts_a_safe_batch_though_a_keeper_with_an_empty_book_answers`, `a_joining_keeper_calls_no_phone_current_without_a_safe_batch_that_it_holds` and `a_new_edge_shows_its_own_adds_before_its_ledger_is_whole`. Each has a planted bug that undoes its part.

**Cost.** A byte in each answer about a batch. Carriers sum, and phones may have to sync again, while a keeper fetches its book. A new edge may take one more writer.

**Still open.** An edge does not show a write that it has saved for a ledger whose book there is empty, or that does not exist yet. That is so of a stamp that was prepared for that ledger, and of any add if the edge has no other ledger to choose.
That check also saw an edge hide its adds for 1.3 s after a partition in which two ledgers had been sealed, and we did not trace it.
A carrier shows such a write as a bound on the ledger's node in its tree. But a bound must not enter a keeper's own node, which it takes for what the ledger has counted, and a ledger that does not exist has no node.
*Shown by* `known_issue_a_joining_keeper_that_is_cut_off_hides_a_stamp_that_it_has_saved` and `known_issue_an_edge_whose_ledgers_are_all_sealed_hides_its_adds_until_there_is_another`.

**Wrong guess.** That it took a change of the layout. **Why no sweep found it:** during faults the simulator checks that counts are not too high, but not how much of a partition's own writes they show.

## A stamp from before a change

The check after these fixes found one more way, which is older and is open. A carrier adds a stamp to its prior total only if the cluster has the same disks as when it was prepared, since a lost disk may have taken that total along.
The digest of the disks includes the seating, so a `grow` counts as a loss too. A fix must tell the changes that lose nothing from those that may, such as a retirement as gone, and follow a stamp's nodes into the new tree. We did not try it.
*Shown by* `known_issue_a_cut_off_carrier_hides_a_stamp_from_before_the_cluster_grew`. On real processes, a plain add that was under way during a `grow` was hidden likewise, we think for this reason.

An edge that is cut off just as the layout changes hides its later adds too. It has moved its old totals up to the nearest node that the new tree has above them (`Tree::reshape`), and has yet to hear the nodes below.
So its stamps have a prior total of 0, and the greater of the old total and their sum shows. In the simulator that gap was under 100 ms. It needs the same fix.
*Shown by* `known_issue_an_edge_that_is_cut_off_just_as_the_layout_changes_hides_its_adds`.
