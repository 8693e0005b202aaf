# A cut-off edge refused reads for seconds after its disk had room again

**How it showed.** In recorded histories, seven of 335 recoveries from a full disk took 2 to 5 s. All were at edges that were cut off.

**Cause.** An edge that had learned that a peer was ahead waited 3.2 s for it after the outage, however long that peer had been silent.

**Fix.** The 3.2 s count from the peer's last hello (`outage.rs`).

**Test.** `an_edge_that_has_long_been_cut_off_serves_as_soon_as_its_disk_has_room`. **Cost.** None.
