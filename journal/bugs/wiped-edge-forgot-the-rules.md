# A wiped edge took writes that a policy forbids

An edge takes adds while it catches up. One that was wiped, or put on an old disk, judged them by the SQL file that it was started with, and they then
counted everywhere. `faults/independent/slices --seed 9205` showed it with a policy. The same held of a lowered
limit, of a revoked subject, and of a dropped token key if `cluster.toml` went back with the disk.

| Option | Verdict |
|---|---|
| Refuse adds until the edge has caught up | It breaks two released promises: an edge that waits takes adds, and nothing is refused for want of a network. That wait has no bound. |
| Have the keepers judge each batch again | A batch names no token. And the first edge has said "saved", so this would lose confirmed writes, also those of every edge that was only cut off when a policy came. |
| Keep the file's id in the witness, and refuse while the edge lacks that file | Again a refusal for want of a network, of allowed writes too. It does nothing for revocations. |
| **Keep the rules themselves beside the witness** | Chosen. They are parts of the charter, so they merge, and nothing allowed is refused. It costs one small synced file when the rules change. |
| **Let no client in until a peer's charter is heard** | Chosen too, for a lost witness, and for rules that changed while the edge was down. |

The wait is before the first connection is accepted, and not in the core: tokens are checked, and requests parsed, before the core sees them, so
requests that were held there would each have had to be judged again. Only an edge that has caught up ends the wait, since one in doubt may have
forgotten as much. It also ends after 2 s, which is what a cut-off edge costs its first clients. A founding edge does not wait.

What is left is an edge that has lost both volumes and hears nobody. That is stop 10 of the promises.

The copy is ignored after a restore from a backup, which may be meant to undo the file. An edge that is alone keeps none.

Tests: `a_wiped_edge_that_is_cut_off_goes_by_the_rules_that_it_had` and `an_edge_that_has_lost_its_witness_too_hears_the_rules_before_its_clients`.
