# Open: seven of the promises' stops were bugs, and not limits

**How it showed.** An independent check asked of each stop whether no design could do better. For these, one could:

- An edge speaks one version of the protocol.
- A ledger's own share of the totals is stored elsewhere only at leisure. ([Since fixed](sum-that-outlived-its-shares.md).)
- A game that is ahead of the cluster holds back its later writes.
- A write's edits and adds show apart.
- A read token outlives only 16 power cuts. ([Since fixed](token-after-17-power-cuts.md).)
- A download does not resume within a piece. ([Since fixed](cut-reply-fetched-again.md), but for some cases of large values and long tails.)
- A backup does not resume, and is refused while seats move. ([Since fixed](backup-refused.md): it may be run again, and starts afresh.)

**The rest are not fixed.** Each needs a new mechanism, and we built none. [The known issues](../../docs/known-issues.md) give each one's cause, what to do meanwhile, and its test, which is expected to fail.

An eighth, the pause while an edge derives changed views, breaks no promise, and is now called a cost.
