# `restore --all` dropped a batch that lay behind a gap

**Overturned:** writes now [count in any order](../whole-writes.md), so nothing waits behind a gap, and there are no vouchers.

**How it showed.** A ledger's snapshot was taken first. A phone's add was then folded, and its next was safe at a carrier when that edge's snapshot was taken. The phone let go of both.
After the restore neither counted, though the backup had the second.

**Cause.** The restore left out every batch that did not follow on from its writer's mark. That worked around [a keeper that skipped a batch which it held](filler-passed-a-held-batch.md), and outlived that bug.

**Fix.** The special case is deleted. Such a batch waits at its keepers like any early one. It counts when its writer sends what comes before it, or has said that it no longer has that.

**Test.** `a_restore_counts_a_batch_that_the_backup_has_only_at_a_carrier_and_behind_a_gap`. 1,500 seeds of `driftwood-lab sim --restores` pass.

**Cost.** If the writer never speaks again, `status` shows the batch as early for good, where it used to vanish.
