# A stolen edge could end a seat for good

**How it showed.** A stolen edge sent a charter in which a seat had the greatest tenure. Every edge and every command merged it. `cluster replace` needs a greater one, so it could never fill that seat.

**Cause.** Only keys needed the CA's endorsement between edges. The later tenure wins, and there is a last one.

**Fix.** Tenures from 2^48 on are *reserved*. An endorsement names such residences in full, and edges, commands and `restore` take them from an edge only with it (`charter/endorsement.rs`). The most that a
thief can claim is the tenure just below. `cluster replace` then gives the next, and endorses it, in `cluster.toml` too. From then on the thief can change nothing of that seat's residence.

A seat comes to a reserved tenure honestly only after 65,536 replacements. So in a cluster that nobody has attacked, every endorsement is byte for byte what it was, and no edge refuses anything new.

**Tests.** `a_stolen_edge_cannot_give_a_seat_a_tenure_that_the_ca_cannot_outbid`, and with real processes `a_seat_is_replaced_whatever_tenure_a_stolen_edge_has_claimed_for_it`.

**Cost.** Two addresses in the endorsement for each seat that was attacked. A last tenure that was planted before this fix stays.

**Not taken.** An endorsement for every tenure. Earlier versions replaced machines without one, so an edge that had missed such a replacement would refuse it, and would talk to nobody.

**Still open.** A stolen edge is believed about ordinary tenures, the layout and the vote: `known_issue_a_stolen_edge_is_believed_about_the_layout_and_ordinary_tenures`. Reserving the high versions of the layout
would not be enough. A seat that a planted layout retires never comes back, and an honest command would carry a planted motion, and endorse it.
