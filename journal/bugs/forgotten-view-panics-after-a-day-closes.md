# A phone panicked after a day had closed

**Found by** an independent check of phones, by reading.

**How it showed.** A phone held a table, a partitioned tally, and a view with `MAX` over a lookup of that tally. A day closed, and a server deleted that day's row. The sync failed with "Driftwood panicked".

**Cause.** The phone computes such a view from its variables until the view's first download is whole. `Maintained::forget` then dropped the output, but left the operators, which were still fed.
A new calendar rebuilds only graphs that have a dated view, so it missed those. The lookup then removed with `NULL` a row that it had added with a count.

**Fix.** `forget` drops every operator that no remaining view needs. That also frees their memory, and their part of the room for joins.

**Test.** The case `phone-panics-after-a-day-has-closed`.

**Cost.** None.
