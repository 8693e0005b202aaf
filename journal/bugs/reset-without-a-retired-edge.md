# A phone could be reset while a retired edge still held what it had been shown

**How it showed.** By reading: a roll call did not ask a retired edge. A phone could go back, and then be sent the same thing again once that edge had handed over.

**Cause.** A retired edge is in no subtree, and takes no part in a call.

**Fix.** No call proceeds while any retired edge has yet to hand over, unless it was given up with `--gone`. `status` names that edge.

**Test.** `phones_and_wiped_edges_wait_for_what_only_a_retired_edge_has_unless_it_was_given_up`.

**Cost.** A `retire` that is interrupted holds up resets until it is run again.
