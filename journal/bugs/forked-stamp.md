# Two bodies under one stamp left a total that hid later counts

**Overturned** by [only-keepers-count](../only-keepers-count.md): carriers no longer count, and what this entry leaves open about them is closed.

**How it showed.** In a partition a phone sent one stamp twice: 1,000 for a key to an edge that only carried it, and something else to a keeper. After the heal every edge showed 1,000.
An honest phone added 7, and was told that it was safe. The count stayed 1,000. A phone that is cloned with its witness could do the same with no ill will.

**Cause.** A cut-off carrier shows the sum of what it carries, since the keepers will count those updates. They know a batch only by its stamp, so they skipped this one, and the sum stayed above their totals.

**Fix.** Once its summed batches are folded, the carrier compares its sums with a keeper's totals. If that is short, each keeper that has folded past those stamps raises its totals to the sums (`ledger/shortfall.rs`).
At first the carrier added the difference, as a batch, which [could count twice](shortfall-counted-twice.md).

**Tests.** The case `forked_stamp`; `what_only_carriers_had_under_a_stamp_counts_once_and_hides_nothing` and `a_carrier_adds_nothing_that_one_keeper_has_counted`.

**Cost.** In a partition, 8 bytes a key for each silent ledger that an edge carries for. After it, a round trip for each 256 keys of each such ledger.

**Wrong guesses,** not built. To compare hashes: a writer chooses its own, and a keeper that is further on has none for that place. To count the carrier's body under another writer: clones share their first updates, which would count twice.

**What is left.** A carrier makes up nothing if it has summed over 65,536 writers of the ledger, or has become its keeper.
A new keeper that still holds the batch counts it, and its mates take that up. So the sum is lost only if the batch was folded first, and the stand-in's goes the same way:
`known_issue_a_sum_hides_later_counts_if_each_carrier_becomes_a_keeper_before_it_compares`. We have not played the 65,536 writers.
At first the sums were only in memory, and a batch behind any gap was summed. Those are [fixed](carried-batch-behind-a-gap.md).
