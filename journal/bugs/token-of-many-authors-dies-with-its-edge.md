# Token of many authors dies with its edge

**Since then:** `token-of-many-authors-dies-with-its-edge` now passes. See [tokens-that-no-edge-honoured](tokens-that-no-edge-honoured.md). The rest is as it was written.

**Who found it.** An independent check of the core, at `2c0f1acd`.

**How it showed.** Each of six edges has written to each of 260 tables. 300 edges with six tables have more such pairs. No stamp is abandoned. A client inserts a row at edge 0. It is safe, and on all six edges. Edge 0 is killed, and someone inserts another row. The five others have all that the client's token stands for, and answer `behind` to its reads and its prepares.

**Cause,** from reading. Beyond `AUTHORS_MAX`, `abridge` (crates/protocol/src/edge/clients/reach.rs) drops `ends`, and keeps only a digest of *all* edits. Any later edit changes that, so `reach_edits` needs the issuer. There is an actor for each table and disk incarnation, for good, so by reading a cluster never comes back under the bound. It is the same function as in `token-of-a-safe-edit-dies-with-its-edge`, but another branch, and that cure (list or close gaps) would leave this.

**Fix.** None has been tried yet. The check proposes this: A write's token need list only its own dots and those that it rests on. For reads, let any edge that has covered the issuer's revision vouch for it; or have one actor for each edge.

**Test.** The case `token-of-many-authors-dies-with-its-edge`, which is expected to fail.
