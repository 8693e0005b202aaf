# A lone edge took any missing witness for a reboot

**How it showed.** A lone edge's volume was restored, and its witness erased, as the deployment guide advised. It listed a row whose delete was safe. If the cluster had grown since the snapshot,
it also called safe an add that never merged.

**Cause.** The note `alone` let an edge found itself whenever the witness was gone and the disk had data. A reboot explains that only for a witness in memory.

**Fix.** `driver/disk.rs` tells the two apart. If the witness's folder is on a disk, the edge waits for `cluster found`. With a witness in memory no design can tell, which stop 9 now says.

**Tests.** `lone_edge_on_an_old_disk_with_no_witness`, `restored_volume_founds_again`.

**Cost.** A lone edge whose lasting witness is lost, or is given a new place, needs one command.
