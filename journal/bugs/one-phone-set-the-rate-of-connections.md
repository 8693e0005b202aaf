# One phone set the rate of all connections

**Who found it.** An independent check of the [fix for deep overload](deep-overload.md), which had caused it.

**How it showed.** With a large write every three seconds and one phone, an edge that was mostly idle reset about half of its servers' connections.

**Cause.** Syncs that were late behind the write were taken for all that the edge could serve. And that rate of syncs was applied to connections of every kind.

**Wrong guess.** That three syncs in a period make a crowd. One phone's sync may be three requests.

**Fix.** A crowd is syncs that wait at the same time. And a server's connection gives its turn back with its first request, unless that is a sync.

**Test.** `large-write-and-one-phone-make-an-edge-drop-connections`, `the_late_requests_of_one_device_set_no_limit` and `a_turn_that_is_given_back_is_free_at_once`.
