# Interrupted seal leaves no ledger to count in

**Since then:** `interrupted-seal-leaves-no-ledger-to-count-in` now passes. See [repairs-waited-for-nothing](repairs-waited-for-nothing.md). The rest is as it was written.

**Who found it.** An independent check of the operator's tools, at `2c0f1acd`.

**How it showed.** `ledger seal 0 --anyway` is killed on three edges, after the seal and before the vote on the next ledger. `status` says that all is well. But no add over HTTP becomes safe any more, and one of 100 does not show at one of the edges, which lists the capped campaign as current. All edges run and are connected.

**Cause,** from reading. `run` (cli/src/recovery/seal.rs) seals first, and then pursues `Goal::Succeed`. Meanwhile edges stamp for a ledger that does not exist. Only `seal` and `retire` ever make it; healing does not, and `status` does not judge it.

**Fix.** None has been tried yet. The check proposes this: Make the successor first, or have the repair planner make it. Fail `status` while no ledger is open.

**Test.** The case `interrupted-seal-leaves-no-ledger-to-count-in`, which is expected to fail.
