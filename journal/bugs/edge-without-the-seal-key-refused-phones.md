# An edge without the seal key refused phones

**Since then:** `edge-without-the-seal-key-refuses-an-add` now passes. The rest is as it was written.

**Found by** an independent reading of the documents against the code (C-8). An edge that restarted with an earlier seal key, and reached no other, answered every sync with `catching_up`.

**Cause.** One check in `http/auth.rs` guarded all routes but the operator's. A sync needs that key only for the edits that a device carries, and already copes with an edge that shares no key.

**Fix.** A device's routes are exempt. The test is `edge-without-the-seal-key-refuses-a-return`.

**Wrong guess.** We first meant to lift the check for HTTP too. But each reply has a token or a stamp, which under a throwaway key no other edge opens, and under a dropped one a thief does. That part is still open: `edge-without-the-seal-key-refuses-an-add`.

**Cost.** A phone that syncs there is given no edits to carry.
