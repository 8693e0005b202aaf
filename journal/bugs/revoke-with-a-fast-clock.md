# One `revoke` on a fast clock undid all revocations, and later ones too

**How it showed.** After a run on a clock two years fast, earlier subjects were let in again, and `revoke` said "Revoked" and revoked nobody.

**Cause.** Each run raised the list's floor to its own clock, and entries below the floor are dropped.

**Fix.** An entry is forgotten only when the command's clock and every answering edge's say that its time is up, and the floor rises only to that
entry's end. `--days` counts from the floor if that is later, which mends a cluster that has been hit. The command checks each edge's answer for the subject.

**Test.** `revoke_once_with_a_fast_clock`.

**Cost.** One more request to each edge. `/v1/status` has `clock_s`.
