# A phone went on counting writes that damage had taken before its first sync

**How it showed.** In random histories of writes, kills, restores and damage, one phone was current and showed 64 adds that no edge had.

**Cause.** After salvage a phone checks its numbers against the edge's, and resets if they are above. But a phone skipped that check at its first reply ever, since it could have been shown nothing yet.

**Fix.** It skips the check only if it has never been salvaged.

**Test.** `a_phone_stops_counting_writes_that_damage_took_before_its_first_sync`.

**Cost.** One more request in that sync.
