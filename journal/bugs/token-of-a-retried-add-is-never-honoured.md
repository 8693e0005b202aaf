# Token of a retried add is never honoured

**Since then:** `token-of-a-retried-add-is-never-honoured` now passes. See [tokens-that-no-edge-honoured](tokens-that-no-edge-honoured.md). The rest is as it was written.

**Who found it.** An independent check of the core, at `2c0f1acd`.

**How it showed.** Edge 0 of three is cut off. Someone adds 5 impressions there, which are only saved. A client prepares an add of 10 there, and edge 0 dies with its disk. The client commits its stamp at edge 1, and is told "safe". Edge 0 returns empty, and all three agree on 10. Each of them, edge 1 too, answers `behind` to the token that edge 1 gave for that write.

**Cause,** from reading. `of_write` (crates/protocol/src/edge/clients/reach.rs) puts in the token the stamp's `levels`: the *preparing* edge's total, unsafe adds included, plus the amount. By reading, it does the same with the stamp's `seen`, so any unrelated lone edit of the preparer spoils the token too. This is not the digest of `token-of-a-write-is-refused-by-every-edge`; that one's cure would mend `seen`, but not `levels`.

**Fix.** None has been tried yet. The check proposes this: Name only what the committing edge shows, or the stamp's priors (which are on three disks) plus the amount, or the batch.

**Test.** The case `token-of-a-retried-add-is-never-honoured`, which is expected to fail.
