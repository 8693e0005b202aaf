# A wiped edge believed a mate's stale note, and listed a safely deleted row

**How it showed.** B and C noted that A had left out D. D returned while C was away, so only B noted that. A delete became safe on A and D. Then B lost its witness, and A its disk. A heard B and C, and did not wait for D.

**Cause.** A counted on D again as soon as the mates that were present knew of its return. It trusted B's later note to overrule C's, but B drops its notes with its witness.

**Fix.** An edge keeps, for each mate, whom that mate has been told of, and counts on none of those until the mate has acknowledged a later note. So each note is true by itself, and the special case for absent mates is gone.
While a mate is left out, so is every edge that it was told of. That is how a successor which never hears the mate knows not to count on them.

**Tests.** `safe_delete_after_a_wipe_and_a_reboot`; `an_edge_is_not_counted_on_while_any_mate_may_take_it_to_be_left_out`, which also wipes B, and wipes A twice.

**Cost.** If a mate dies while a member is away, that member's copy makes nothing safe until the mate is back or replaced. Other members' copies still do.

**Wrong guess.** The obvious cure is to believe no note when a mate has lost its own. But then any two related losses would wait for every edge that is dead, however long ago it died.
