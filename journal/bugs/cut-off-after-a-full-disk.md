# A cut-off edge refused reads for seconds after its disk had room again

**How it showed.** In recorded histories, seven of 335 recoveries from a full disk took 2 to 5 s. All were at edges that were cut off.

**Cause.** An edge that had learned that a peer was ahead waited 3.2 s for it after the outage, however long that peer had been silent.

**Fix.** The 3.2 s count from the peer's last hello (`outage.rs`).

**Test.** `an_edge_that_has_long_been_cut_off_serves_as_soon_as_its_disk_has_room`. **Cost.** None.

## Up to 9 s, by two more ways

An independent review still saw 9 s. Reading found two waits.

- Each outage that soon follows another lasts twice as long, up to 8 s, to bound the rebuilds of a disk that has room for the probe and not for the work. No probe was made meanwhile.
  Now one is made every 0.5 s, and asks for four times the room at each relapse, up to 32 MB. So plenty of room ends the outage at once, and little room waits as before.
- A link counts as alive for 3.2 s after its last hello, and longer at an edge that has run late, as one has after a rebuild. The wait for a peer that is ahead now ends two rounds, 1.6 s, after its last hello.

**Tests.** `plenty_of_room_ends_an_outage_at_once_however_many_came_before`, `little_room_does_not_end_an_outage_that_keeps_coming_back`, and
`an_edge_that_is_cut_off_just_as_its_disk_has_room_serves_within_two_seconds`. **Cost.** An edge that misses two hellos while it catches up from an outage serves what it has, as a cut-off one does.
