# A busy edge never left out a dead one, so its successor waited for ever

**Found by** a run of 300 real edges, and traced by reading.

**How it showed.** An edge was destroyed. Forty seconds later six edges on slow machines lost their witnesses, and still awaited it when the run ended, 155 s on.

**Cause.** An edge left a silent one out only when *every* batch that any peer had confirmed was also on a member's disk. A roamer's batch is confirmed by its carrier as it comes, and by the mates a round trip later.
So under load, and above all at a slow edge, some batch was short in every round.

**Fix.** An edge notes how many batches had come when it found each peer silent. Only those, and any that the peer has confirmed since, can rest on that peer (`quorum.rs`).

**Test.** `scripts::laggards::a_dead_edge_is_left_out_while_carriers_keep_bringing_batches`.

**Cost.** None.
