# Failures that showed once, and are not fixed

**Found by** CI, the simulator's sweeps, and an independent check of the core.

- A recorded history of `2c0f1acd`, with the seed 8104, had a stale read that was called current. It is not traced.
- `a_ledger_that_is_short_of_its_totals_counts_on…` failed once, and then passed about 280 times.
- `attacks::idle_connections_with_good_tokens` failed once, at a load average of 200.
- The simulator's seed 51002, with `--slow-links --aimed 2`, missed its 30 s at `e2fb1eb6`.
- At load averages above 100, `the_banner_says_that_a_view_is_suspended` and `a_key_inside_an_or…` each had a request time out after 8 s. Both make an edge join millions of pairs in one turn.
- `cluster up` once failed with "Address already in use", while other clusters were starting on the same machine. A process holds its block of ports only while it lives, so our guess is that an edge took the port from a command that had already ended.
