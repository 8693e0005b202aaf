# A lone edge did not get over a start on a full disk

**How it showed.** After a reboot on a full disk it said `catching_up`, and still did when it had room. With no `--cluster` it did not start at all.

**Cause.** Both rewrote `edges/N/standing` through a new file, which needs room. The first then forgot that it had only rebooted, and the second took the failure as fatal.

**Fix.** If no new file can be made, the note is overwritten in place. What the witness made of the disk is remembered until the edge is founded, for file systems on which that fails too. `serve` no longer writes the note before it starts.

**Tests.** `a_lone_edge_that_reboots_on_a_full_disk_recovers_once_it_has_room`, `an_edge_without_a_cluster_folder_starts_on_a_full_disk`.

**Cost.** None. A torn note reads as `not alone`, which allows nothing.
