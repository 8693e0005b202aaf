# Clones of a phone were never current again

**Found by** the simulator's sweeps: seed 510000044 of `--forks` at `de3b896b`, alone and with three other kinds. Seed 511001001 failed likewise. Both pass with the fix.

**How it showed.** Six copies of one phone synced once a second at a lone edge. Five were told "not current" at each sync, for the whole 30 s. No answer was wrong.

**Cause.** A regression of `afd9bbb2`, which is in no release. It made a lookup of a phone's own updates pay from the account that paces checks. A phone names those updates until a sync is current,
and it is not current until its check is answered. The lookup came first in each sync, and took the credit as soon as there was any. By the same rule, one phone that retries within 2 s could starve itself.

**Fix.** A lookup that has no credit asks about every cell, and so loses nothing. It now leaves the last 2 s of credit to checks. A second account would have doubled the rate at which a hostile phone can guess.

**Test.** `a_phones_own_updates_leave_it_the_credit_for_a_check`, and the planted bug `lookups-starve-checks`.

**Cost.** Lookups turn to every cell after eight high guesses, where it was nine.
