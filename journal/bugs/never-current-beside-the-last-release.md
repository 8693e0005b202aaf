# Under steady edits, an edge beside the last release was never current

**Who found it.** An independent check of [the fix that asks for evidence](current-without-evidence.md).

**How it showed.** In a rolling upgrade with no fault and up to 100 inserts a second, the upgraded edge called 0 of 15 syncs current.

**Cause.** A hello with no lead was evidence only if its digest of edits was this edge's at that instant. With edits in flight it never is. We had guessed "less often".

**Fix.** An edge of either release names all its edits to a peer whose digest has differed in two hellos running. So such a hello is evidence as of two rounds earlier,
once this edge has all that the peer has named in its present run, and as many edits as the hello counts. A peer that has named none gives no evidence.

**Options.** The count alone can be made up by this edge's own writes. Matching the digest against this edge's recent ones fails with two writers, when two edges may never pass through the same state.

**Test.** The case `edge-beside-the-last-release-is-never-current`.

**Cost.** That evidence lasts 1.6 s less than a lead's. It is also weaker: if the message that names an edit is lost and the next hello is not, only the count guards that edit until it is named again, a round later.
