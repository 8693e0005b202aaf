# A batch was called safe on a copy that was gone, or that nobody would wait for

**How it showed.** An edge made an add safe on a stand-in. The stand-in was wiped, and the edge still said "safe". One more lost disk lost the add (`safe_on_one_disk`).
And an add was called safe on an edge that had been left out, so a wiped edge answered without it (`safe_updates_after_a_wipe`). Phones' batches went the same way.

**The cause.** For an edit, an edge remembered who had confirmed it, forgot that when the peer restarted, and took only a member of its quorum. For a batch it kept one bit: "has ever been copied".

**The fix.** One record, `links/confirmations.rs`, holds the word of each peer's present run for both. `Parts::would_recover` is the one question. The old bit now only decides when totals may leave.
A batch that loses its last confirmation is copied again, whether or not a client asks. A folded batch needs a confirmation too, since both mates may have been wiped since.
A device takes "folded" for safe, so it is not told that of a batch which is not safe.
A wiped keeper also fetches its mates' unfolded batches before it answers. It used to show only the greater of their totals until those came.

**The tests.** The two cases, and `sim/tests/safe.rs`.

**The cost.** About 80 bytes for each batch held. A batch that is sent again waits for one round trip to a mate. An edge that is catching up, or is cut off just after a restart, says "saved" where it said "safe".

**What was left.** Beyond nine edges, the keeper of another edge's ledger is usually outside the quorum. That was [mended later](distant-keeper.md).

**A wrong guess.** We first meant to make the batch lone again. But its totals have left by then, and cannot be withheld a second time.
