# A write that had counted was answered as if it had not

**Who found it.** An independent check of the edges, and a second that followed its leads.

**How it showed.** Under 400 searches, commits with a read token were answered `overloaded`, though each was safe. And a stamp that had counted was committed again after `rotate seal-key --finish`, or after a seal. It got `invalid`, "prepare the write again", or `conflict`. Clients that believed these answers counted twice.

**Cause.** After the write, the handler joined two tokens by an ordinary read, which can be refused. And no error meant "this can no longer be settled".

**Fix.** The join takes no place among the reads (`Inbox::finish`), so it can fail only with `unavailable`. A new code, `in_doubt`, answers a stamp of a sealed ledger, and one that no key opens in a cluster that has dropped a key. No message advises preparing again.

**Tests.** The cases `overloaded-commit-has-taken-effect`, `commit-of-a-counted-stamp-is-refused-after-a-rotation` and `commit-of-a-counted-stamp-is-refused-after-a-seal`.

**Cost.** Programs meet a new code. Once a key has been dropped, a mangled stamp gets it too.

**Not taken.** To name the key in the stamp: stamps of `2c0f1acd` have no name, so the modest answer is needed anyway. To answer `unavailable`, which old programs know: they would retry for ever.

**Wrong guess.** That no program of ours went by the old code. `follow` did, and never started after a rotation, as an independent check of the fix showed (`follower-never-starts-after-a-seal-key-is-dropped`).
