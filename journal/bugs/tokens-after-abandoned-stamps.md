# Abandoned stamps made every read token longer, until none was accepted

**How it showed.** After 100,000 prepared edits that were never committed, a write's own token had 273,000 characters, and reads refused it.

**Cause.** Each such edit leaves a gap in the set of dots, and a token held the whole set.

**Fix.** Beyond 256 gaps a token holds each author's last dot, and a digest of the set. An edge that has the same dots up to those honours it alone. One that has more in between, from a stamp that was committed late, asks the edge that gave it.

**Tests.** The case `tokens_stay_usable_after_abandoned_prepares`, and `a_token_is_short_however_many_stamps_were_abandoned_and_still_stands_for_each_edit`.

**Cost.** With so many gaps, a read hashes the set once for the token that it brings, and once for the one that it gets.

**What is left.** The gaps themselves, which [also broke cursors](cursor-outgrew-a-sync.md), and the mark that each prepared add leaves. Both are [known issues](../../docs/known-issues.md). To drop either, an old stamp must be refused, and yet every stamp that some
edge has called saved must count. That needs every edge to promise to take no more of a generation of stamps, and to hand over those that it has. We did not build that. A lifetime by the clock would lose saved writes in a long partition.
