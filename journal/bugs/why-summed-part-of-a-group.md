# Why stated a false total

**Found by** an independent check of the commands.

**How it showed.** Of a group of 120,000 rows it said "99999 >= 120000 is false".

**Cause.** The search gave up, and the aggregate was worked out from the rows that it had read.

**Fix.** A search that has given up states no aggregate, and does not say that no row gives a value.

**Tests.** `why-states-a-false-total`.

**Wrong guesses.** None.

**Cost.** For such a group it says only whether the row shows.
