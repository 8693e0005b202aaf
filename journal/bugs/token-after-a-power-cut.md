# A read token died when its edge lost power

**How it showed.** An edge with its witness in memory lost power, and came back with all its data. Every edge then answered its earlier tokens with `conflict`, for good.

**Cause.** A token for many counts names its edge's lineage. An edge that cannot vouch for its disk begins a new one.

**Fix.** The edge cannot tell whether its disk is the latest, but the token can. Each commit that changes what reads see now stores a revision number, which tokens carry. A disk remembers the last revision of [each lineage](token-after-17-power-cuts.md)
before, and a token at or below one of those is honoured (`ancestry.rs`). A token from after an old disk was copied is still refused.

**Tests.** The case `read_token_dies_with_a_power_cut`, and `a_token_outlives_power_cuts_but_not_a_disk_from_before_it`.

**Cost.** A record of 17 bytes in each such commit. A turn that only shows counts that were already stored now writes too. A token grows by 20 bytes.

**Not taken.** Honouring a token of safe totals after a roll call. That waits for every edge, and is wrong once two disks are lost.
