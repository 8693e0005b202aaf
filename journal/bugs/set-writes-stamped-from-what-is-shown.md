# A write to a set did nothing, because it was stamped from what was shown

**Found by** an independent check of phones.

**How it showed.** Each time the write was called safe, and never took effect.

- A phone handed over 5,000 impressions and an insert. A server then deleted that key at the same edge. 7 or 8 keys of 8 stayed. An insert after a phone's remove failed likewise.
- A phone removed one key and inserted another, after a reset or after it had unsubscribed from the set.

**Cause.** A write to a `SET` is the next length of the key's history, and the longer history wins. An edge took the length from its tree, which under load gets what the books have counted only once a round.
A device took it from its holder, which forgets.

**Fix.** An edge shows a write's cells before it stamps it, as for a read. That also serves the check that a `PN_COUNTER` has room, the only other write that depends on a read.
A device stores the lengths that it forgets, apart from what it shows (`download/subscriptions/set_lengths.rs`). Two more places forgot them: an update of the game that drops a view, and a change of claims.

**Tests.** The cases `delete-from-a-set-misses-a-safe-insert`, `set-writes-are-lost-after-a-phones-reset` and `set-writes-are-lost-after-unsubscribing`; `protocol/tests/device/sets.rs`, which also has the insert, and edges that only carry the phone's batch.

**Cost.** About ten bytes on a device for each forgotten key, and one more read for each write to a set. The record is new, and its absence is harmless, so the storage version stays.

**Not taken.**

- *Let the edge work out a phone's length.* Its update would then depend on where and how often it is delivered.
- *One number for each set,* the longest history forgotten. It keeps no trace of any key. But a remove of a key that the phone never saw would beat other writers' inserts, and one hostile length would spread to every key that the phone writes.

**What is left.** This fix [missed three ways to forget](set-lengths-were-kept-too-late.md). A device cannot recover the lengths that an earlier release has forgotten. An edge that reaches no keeper of a phone's ledger does not show that phone's batch, and does not write on from it.

**Wrong guess,** found by an independent check of the fix. That lengths are cheap enough to keep for every set. To unsubscribe from a large one that the phone may not write then needed room (`unsubscribing-from-a-set-needs-room`).
