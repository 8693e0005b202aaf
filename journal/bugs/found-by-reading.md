# Open: five limits that turned out to be bugs

**Since then:** Of the tests below, only the one about debts is still expected to fail. The rest is as it was written.

An independent check held the documents against the promises. Each of these was then played in a short script. We have built none of the fixes.

## A stamp from under a later file

A table was added on one side of a partition. An add to an old counter was prepared there, and the cut-off edge answered its commit with `behind`.
A stamp names the whole SQL file, and `OpenWrite::start` refuses one that the edge lacks. It should name only the declarations that it uses.
An edit of a new column would still have to wait, or be stored unread.

**Since narrowed.** A stamp now has a 64-bit digest of each variable that it writes, at about 10 bytes each, and an edge whose files have them all takes it.
Trusting the 32-bit ids, as devices' batches do, would have needed no new field, but would mix the data of [files that clash](clashing-ids.md).
The digest covers a whole table, so a delete from a table that has gained a column still waits.
*Tests:* `a_cut_off_edge_takes_an_add_that_was_stamped_under_a_later_file`, and for the rest `known_issue_a_cut_off_edge_refuses_a_stamp_for_a_variable_that_it_lacks`.

## Doubts under an old disk's totals

A sealed ledger had counted 21, and an old disk raised its total to 101. The next add of 7 did not show, and its phone was told that it was in doubt. `ledger doubts` listed nothing.
It judges by the totals in the seal. The old disk's total is [an excess](total-without-its-batches.md), whose doubts are noted by writer alone, with no key or amount.
A [carrier's total that stands above a seal](lost-totals-that-still-hide-adds.md#under-a-seal) is such an excess too, with no old disk.
*Tests:* `known_issue_doubts_omit_what_an_old_disk_hides_after_the_seal` and `known_issue_doubts_omit_what_a_carriers_sum_hides_after_the_seal`.

## The seventeenth dead edge

Of 30 edges, 17 had been dead for a minute when two mates were wiped. Both waited for the last of the 17. With 16 dead they waited for none, and so it was among 45 and 60 edges.
A hello listed only the 16 silent edges with the lowest numbers (`links/silences.rs`), so the others were never left out. Nor was an edge all of whose neighbours had died with it.

**Fixed.** Beyond those 16, a hello has a byte for each seat. An edge that has given up its search for a contact in a subtree reports all of that subtree there.
To list them in turns would have made edges of `2c0f1acd` leave them out and take them back in each round.
*Test:* `two_wiped_edges_wait_for_no_edge_that_died_long_before_however_many_did`.
*Cost:* up to 300 bytes in each hello among 300 edges, during a large split. Edges of `2c0f1acd` pass on only 16.

## A keeper that never started

**[Fixed since](../healing.md#three-known-issues).**

With one of three edges cut off from the first moment, the other two kept a batch that they fold if it has run for 8 s. A new book awaits both mates, as a wiped one does, and only a whole one makes a [pact](../dead-keepers.md).
But the first edge in a seat knows that it has lost nothing, and two such could pledge themselves. *Test:* `known_issue_a_ledger_whose_third_keeper_never_started_does_not_fold`.

## Debts that are forgiven

A hostile phone had used up its credit at 30 edges. One keeper of its account was wiped, and it got 11 more allowances in at once. Without the loss it got none.
The first keeper's answer decides, and a wiped one does not fetch debts from its mates. Nor do [accounts](keys-at-every-edge.md) move when the number of ledgers changes.
A debt of up to a minute is not stored, which spares a record for nearly every honest phone. *Test:* `known_issue_a_keeper_that_loses_its_disk_forgives_a_hostile_phone`.
