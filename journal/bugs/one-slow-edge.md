# One slow edge stopped the lists of all the others

**Found by** an independent check of the edges. One edge of six had 2% of a core and took writes. The five healthy ones gave no lists, and refused reads.

**The cause.** An edge blamed itself for any announced edit that had not come in 2 s, or 4 s for reads. But a slow sender announces its edits promptly, and sends them late. A slow link does the same.

**The fix** (`lag.rs`). A write that is lacking only takes away "current". A list or a read is refused only while the edge has measured a delay of its own.
We considered believing two peers that offer the same edit, but an edge fetches each edit from one peer, and that may be the slow one.

Lateness also ended every open stream. Each client then came back for a snapshot, of 9 MB in the main job, when the edges had least to spare. Now only a new stream is refused.

**What is left.** Of about 120 syncs in the case, up to 3 still bring no new list, where all did. The phone has been shown a write of over 256 KB at one edge, which the next edge lacks: by our reading, it is still fetching it from the slow one.
A device never merges diverged states, so it keeps its list, and is told that it is not current. The edge could ask a healthy peer instead (`Edits::fetch`). The case fails at 4, so it stays listed as a race.

**Tests.** `one-slow-edge-stops-every-list`, `slowness-ends-streams`, `an_edge_that_hears_of_edits_and_cannot_get_them_gives_a_list_that_is_not_current`, and `a_keeper_refuses_reads_while_it_cannot_keep_up_but_not_while_it_is_cut_off`.

**Cost.** Behind a slow link, a reader that ignores `current` gets old rows where it got a refusal. An open stream does not say that it is late, just as in a partition.

**An independent check of the fix** showed that our own programs were such readers. `follow` now asks another edge (`follower-compares-with-an-edge-that-is-behind`), and `read` and `export` say that the rows may not be current (`export-prints-old-rows-behind-a-slow-link`).
