# A retirement gave a ledger to a dead edge

**Who found it.** An independent check of the operator's tools.

**How it showed.** `retire` made an unrelated dead edge a keeper, and then waited for it.

**Cause.** The placement knew nothing of who answers.

**Fix.** The coordinator asks every keeper of the planned moves. If one is silent it asks all edges, and `Layout::moved_among` gives the seat to one that answers. A move that is only for balance is dropped if it would wait for a silent edge.

**Rejected.** To ask every edge in each round, which posts a charter to the whole cluster five times a second.

**Tests.** `retire-gives-a-ledger-to-a-dead-edge`, and `a_retirement_waits_for_no_silent_edge_but_a_mate`.

**Cost.** One round to every edge if one is silent. Loads and domains may be uneven until the cluster rebalances. An edge that dies after it has answered is still waited for.
