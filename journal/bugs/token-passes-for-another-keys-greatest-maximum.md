# Token passes for another key's greatest maximum

**Since then:** `token-passes-for-another-keys-greatest-maximum` now passes. See [tokens-that-no-edge-honoured](tokens-that-no-edge-honoured.md). The rest is as it was written.

**Who found it.** An independent check of the core, at `2c0f1acd`.

**How it showed.** A MAXIMUM says until when each player is banned, and the greatest BIGINT means for ever. During a split, one player is banned for ever at edge 0, and another at edge 1. A client lists the bans at edge 0, and takes that token to edge 1. Edge 1 should say `behind`. It answers, without the ban that the client has seen. About one pair of players in 128 does that, as this one does.

**Cause,** from reading. `Buckets::term` (crates/protocol/src/edge/tree/totals.rs) is the two halves of `fingerprint × total`, XORed. For a total of 2^64 − 1 that is all ones, whatever the key. So the two roots have equal digests, and `OpenReach::start` takes the token as reached. By the code, the least `BIGINT` in a `MINIMUM` is alike.

**Fix.** None has been tried yet. The check proposes this: A real hash of key and total. Digests cross the wire, so it needs a version.

**Test.** The case `token-passes-for-another-keys-greatest-maximum`, which is expected to fail.
