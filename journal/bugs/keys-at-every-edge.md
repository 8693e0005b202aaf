# One phone could add keys at every edge at once, and every edge kept them all

**How it showed.** Two requests to each of three edges made 750,000 junk keys in 2 s, which no command removes.

**Cause.** Three things. A subject within its credit was let in whatever the price, and that was asked once for all 16 batches of a request.
Each edge kept its own debts, though keys go to all, so the bound grew with the cluster. And debts were only in memory.

**Fix.** A request gets about one allowance in. The reply has receipts only for those batches, and the device sends the rest again (`clients/pace.rs`).
What takes room is also charged to one account for the whole cluster (`clients/growth.rs`). Each of `n` edges may spend an `n`th of it alone, and asks the
account's three keepers for more. If none answers in a second, it decides alone. Debts above a minute are stored (`clients/debts.rs`). Long keys now pay for their bytes.
[security.md](../../docs/operating/security.md#how-much-one-subject-can-add) has the bound. Pinecrest's `max_keys` went from 100,000 to 20,000.
Its `max_amount` stays: it takes no room, and `driftwood-lab crowd` has one phone hand over millions.

**Tests.** The case `burst_of_keys`. In `hostile.rs`: `thirty_edges_together_take_keys_no_faster_than_a_few_would_even_if_all_restart`, `an_edge_that_reaches_no_keeper_takes_keys_at_its_own_pace`,
`a_backlog_of_many_allowances_is_delayed_and_then_counted_whole` and `a_restart_forgives_no_debt`.

**Cost.** A request beyond its edge's share waits for a round trip, or for a second in a partition. Each sync with uploads is cloned, but for their bytes. Neither was measured.

**Wrong guesses,** none of them built. Charging at the keepers of the batch's ledger: a phone names its ledger, so it would have an account at each. Gossiping debts afterwards: that bounds the rate,
but a burst at all edges is over before they hear. Taking the first batches and then refusing the request: a carrier forgets a folded batch and charges for it again, so a long backlog would never get through.
