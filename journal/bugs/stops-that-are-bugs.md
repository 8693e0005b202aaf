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

## The 52 places that promised less than the brief

A later independent reading listed 52 (N-1 to N-52). We held each to the rule that a stop needs two histories which no replica can tell apart. [The reasons](../../docs/reference/stops.md) have those that passed.

| Verdict | Which |
|---|---|
| Forced | N-1, N-2, N-3, N-8, N-12, N-14, N-18, N-38, N-43, N-45; N-9 and N-35 for reads; N-17 for an add at an edge that is alone; N-19 for another edge's stamp |
| A choice of scope or cost, stated as one | N-10, N-13, N-15, N-23, N-27, N-28, N-30, N-31, N-33, N-36, N-46, N-47 for marks, N-48, N-51, N-52 |
| Fixed | N-19 for an edge's own stamp, N-25, N-37 up to 256 KB of files, N-50 for a cluster that grows |
| A bug, in the known issues | N-4 to N-7, N-11, N-16, N-20, N-21, N-22, N-24, N-26, N-29, N-32, N-34, N-39, N-40, N-41, N-42, N-44, N-49, and the rest of N-9, N-17, N-35, N-37, N-47 and N-50 |

We first called N-33 and N-41 forced, and N-22 and N-40 harmless choices. An independent check of the stops overruled all four, and showed that N-22 loses a safe write with no fault.

Each of these now has a case that fails, and whose control passes. No fix has been built for them, so they have cost nothing.

| Case | Cause | What a fix needs |
|---|---|---|
| `machine-restored-with-its-witness-loses-a-safe-write` | The edge's author carries on, and mints a dot again. Its mates have that dot, so they confirm it, and drop the edit. The add in the same write did count. | A fresh author at each start that edits. Every cursor and token then grows with restarts, so authors must also be retired. |
| `phone-cloned-with-its-witness-loses-a-write` | The copy goes on with the same writer. | A fresh writer at each launch, which leaves a mark for each launch on three keepers. |
| `cut-off-edge-refuses-an-update-of-a-row-that-it-lacks`, `wiped-edge-refuses-an-edit-while-it-is-cut-off` | An edit is stamped from the rows that it replaces. | To save the operations, and stamp them later. A stamp that is committed at two edges must still become one edit, and a mistyped key must still get an error. |
| `token-of-many-counts-dies-with-a-retired-edge` | The token names its edge in place of the counts. We first wrote the case with no later add, and it passed, since the digests still matched. | To take a finished hand-over as proof of what that edge showed. |
| `unused-stamp-is-in-doubt-after-a-seal` | Every commit for a sealed ledger is refused. | To judge it against the summary, as a device's update is. |
| `phone-that-may-not-read-a-set-loses-its-insert` | The phone is never sent the length of the key's history, so it writes a shorter one. | An edge that stamps such a write for the phone, since the length would tell the phone what it may not read. |
