# An edge or a phone whose clock said 1970 refused the cluster's certificates

**How it showed.** After a dead battery, an edge stopped at its start with "certificate not valid yet", and a phone could not sync.

**Cause.** Certificates kept the library's default start of validity, which is 1975.

**Fix.** New certificates are good from 1970. Edges also check certificates at a fixed time, so those of earlier versions work there too. Phones use
their own clock, so in a cluster that an earlier version made they need one `rotate certificates`, and any older CA must have been dropped with
`rotate authority --finish`.

**Tests.** `an_edge_whose_clock_is_reset_to_1970_starts_and_links`, and for clients `certificates_are_good_on_a_clock_that_says_1970`.

**Cost.** None. An edge with such a clock cannot tell that a token has expired.
