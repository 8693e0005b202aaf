# Retried stamp hides safe adds at a refounded edge

**Since then:** `retried-stamp-hides-safe-adds-at-a-refounded-edge` now passes. See [stamps-carried-too-much-or-too-little](stamps-carried-too-much-or-too-little.md). The rest is as it was written.

**Who found it.** An independent check of the core, at `2c0f1acd`.

**How it showed.** A lone edge has counted 100, and has just prepared an add of 10, when it loses its disk. The operator runs `cluster found`, and the count starts from 0. The client commits its stamp again, as http.md says, and the count jumps to 110. A new phone then hands over 30 impressions, and is told "safe". The count stays at 110 for good, and the phone is never told of any doubt.

**Cause,** from reading. `Priors::within` (crates/protocol/src/edge/own_adds.rs) drops a stamp's prior totals only if the charter's `restoration` has changed. `cluster found` leaves that as it is. So `OwnAdds::show` puts the lost 100 in the overlay, and `absorb_overlay` merges it into the tree six rounds later. Until then the search for orphans does not see it, so updates are called safe and folded. Read, and confirmed by the control.

**Fix.** None has been tried yet. The check proposes this: Have a founding on an empty or old disk void earlier priors, as a restore does; or let a keeper with a whole book ignore a prior above it. A pair that loses both disks should be alike (not tried).

**Test.** The case `retried-stamp-hides-safe-adds-at-a-refounded-edge`, which is expected to fail.
