# A `PN_COUNTER` stopped counting in silence

**How it showed.** After 2^63 − 1 was added and taken back, adds of 500 and −200 were accepted, and the key read 0.

**Cause.** What is added and what is taken each stop at 2^63 − 1.

**Fix.** Edges and devices refuse an add that would pass that, as far as they know the total. For a role that may not read the counter, the edge rounds the total up
to 2^62, so that refusals do not give it away.

**Tests.** `a_pn_counter_counts_on_after_a_huge_amount_is_taken_back`; `an_add_that_a_pn_counter_could_not_count_is_refused`.

**Cost.** Such a key takes no more. Adds that are made apart can still pass the limit together, since none may wait for the others.
