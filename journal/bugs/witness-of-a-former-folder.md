# An edge that went back to its former data folder was vouched for

**How it showed.** An edge ran on a copy of its data, and was then started on the original. Cut off, it listed a row whose delete it had called safe.

**Cause.** A witness was named for its folder's path, so the original's had never been told of the later commits.

**Fix.** An edge's witness is named for its cluster, seat and tenure (`store/src/seat.rs`). At its first start it takes over the one that its folder had, so older folders stay vouched for.
A folder that is moved now keeps its witness too. And another process no longer sweeps away a lasting witness whose edge has lost its folder, since that is the evidence of the loss.

**Tests.** `back_on_the_former_data_folder`; `an_edge_with_no_cluster_folder_may_be_moved_but_serves_no_disk_that_its_witness_disowns`.

**Cost.** An edge that is started on a wrong folder by mistake must catch up when it is back on the right one.
