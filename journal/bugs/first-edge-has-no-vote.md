# Two of a new cluster's three edges could not retire the third

**How it showed.** The third had never started. `cluster retire 2 --gone` waited for ever for a majority, though two edges served.

**Cause.** An elector whose disk is in doubt may have forgotten a vote, so it has none until both others have answered. That was asked of a first start too.

**Fix.** An edge that catches up as the first in its seat has never voted, and has its vote at once.

**Test.** `retire_a_first_edge_that_never_came`.

**Cost.** None. The vote now rests on the founding word, as reads already did.
