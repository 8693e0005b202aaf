# A restore that was never used stopped the live cluster

**How it showed.** `restore --all` was run while no edge answered. The disks were well, and its output was thrown away. The next command stopped
every edge, and each advised erasing its data.

**Cause.** `restore` names itself in `cluster.toml`, and every command posts that file's charter to the edges.

**Fix.** Edges ignore `restoration` in a posted charter. That is not enough: `grow` and `replace` hand the file to a new edge, which would spread it.
So a command that finds every edge on data from before the restore takes it out of the file. If only some answer so, it refuses, and says what to
do in either case. An edge that stops now says to move its data away, and how to keep it.

**Tests.** `unused_restore_stops_the_live_cluster`, `a_folder_forgets_a_restore_that_no_edge_runs_on_so_that_a_new_edge_stops_none`.

**Cost.** None. An edge whose own `cluster.toml` names the restore still stops, since it cannot tell whether the others were restored.
