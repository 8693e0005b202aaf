# After a power cut, edges waited for one that had died long before

**How it showed.** One edge of four had been dead for 20 s when the others lost power. They came back, and refused reads until it did. An edge that rebooted while cut off refused them too.

**Cause.** Their witnesses were in memory, which is what `serve` did if it was not told. An edge without its witness drops its notes of who is left out. It must: three rebooted disks look just like three old ones from an earlier split.

**Fix.** No protocol can tell those apart, so `serve` now refuses a witness in memory if the cluster has several edges and any address that is not loopback. The error says what to give it. A lone edge, and a cluster
on one machine, start as before and keep this limit.

**Tests.** `a_cluster_that_spans_machines_refuses_a_witness_in_memory`. `power_cut_long_after_an_edge_died` now keeps its witnesses on second volumes, which lose power too.

**Cost.** Such a cluster must be given `--witness`, and pays a second `fsync` for each commit, as the shipped deployments already did.
