# An edge was current unless it saw a sign of lateness

**Who found it.** Independent checks of edges, of totals, and of recorded histories.

**How it showed.** Pages and syncs said `current`, and lacked writes that had been safe for 7 s and more: just after a start, after two edges started together, with 8 s for each `fsync`, on a full disk,
behind a link whose delay had grown to 12 s, and while a healed split's totals crossed a slow link.

**Cause.** Half a dozen conditions each looked for one sign of lateness, and each sign ran out after a few seconds. With none left, the answer was yes. A start was judged by counts of edits and sums of totals, which an edge's own writes could make up.

**Fix.** `Edge::is_current` answers for pages and syncs, and its default is no.

- A hello has a *lead*: the edits that its receiver has not confirmed, and the age of the oldest such batch. The bytes that it acknowledges date it on the receiver's clock, so any delay makes it older.
- An edge is current once, for each member and contact, it has all of a lead that is under 4.8 s old, or has had no word in four rounds that began on time.
- A subtree's totals are of unknown age until a report is merged: after a start, a change of layout, and a healing. They used to count as new.
- An edge with a full disk is never current. Nor is one that keeps from devices an edit that a peer has.
- An edge whose link comes back is sent all the levels that are being flooded, and hellos say that it lacks them until then.

Two faults of a full disk were mended with it. The next core inherited what a failed commit had "caught up" with. And an edge with room again waited for a peer that could not hear it.

**Tests.** The cases `restarted-edge-calls-an-old-read-current`, `edges-restarted-together-call-an-old-list-current`, `edge-with-lone-writes-starts-as-current`, `slow-disk-edge-calls-an-old-read-current`,
`full-disk-edge-calls-an-old-view-current`, `full-disk-edge-calls-old-counts-current`, `nearly-full-edge-forgets-that-it-is-behind`, `retried-delete-is-missing-from-current-lists`, `late-link-edge-calls-old-counts-current`,
`edge-calls-old-counts-current-after-a-split-heals`, `restarted-edge-is-current-without-safe-deletes-on-its-side` and `edge-with-room-again-refuses-reads-while-unheard`.
A slow start is in `device/currency.rs`. The simulator judges every edge that is current, after every turn, against its mates (`sim/src/currency.rs`): by their edits, and in a cluster of one ledger by their counts.
With "no evidence" planted as a yes, that fails 1 history of 150. It missed a hello that is believed before its edits come, so a test of its own guards that.

**Options.** Equal digests alone would need no new field, but under steady writes two edges may never have the same. A hello of an earlier release has no more, and [needs other evidence](never-current-beside-the-last-release.md).
A hello with all its sender's dots grows with every abandoned stamp.

**Cost.** About ten bytes in a hello, and the dots of the last two rounds' edits. An edge that starts beside a dead member is not current for 2.4 s, and its syncs wait up to 1.5 s for that. In a cluster of several ledgers, any start takes a round.
Without faults, on a busy machine, nine edges under steady edits and adds called 521 of 521 syncs and pages current.

**What is left.** `Lag` still takes "current" away early when it knows of a write that does not come, and still decides who refuses reads. A stream's event `current` only ends its snapshot.
An edge with no link across a split goes by its contacts' last reports, for up to 5 s after the healing.
