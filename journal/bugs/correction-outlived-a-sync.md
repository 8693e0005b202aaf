# A clock's correction outlived a sync

**Who found it.** An independent check of [the fix that asks a majority](one-clock-confirmed-the-date.md).

**How it showed.** A phone's fast clock was put right. It then synced while one edge of two was down, and afterwards lagged by days offline.

**Cause.** One condition both began and ended a correction, and it had come to need a majority.

**Fix.** The agreed date is a lower bound, so any reply may shorten or end a correction. Only a confirmed one begins or lengthens it.

**Tests.** The case `correction-outlives-a-sync-while-an-edge-is-down`; `a_correction_ends_at_an_edge_that_hears_no_majority`.

**Cost.** None.
