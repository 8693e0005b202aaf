# A write in order showed by half while its edge was dead

An independent check of the edges found it, in [the fix for writes in order](writes-overtook-their-tokens.md). An edge died just after it had committed, with a token, a write that edits and adds.
The others showed the add and not the edit, on current pages, until it came back. The edit that the batch enclosed rested on its own dots, which only the dead edge could give.

If the token only lists edits, the enclosed edit now rests on those. The format is unchanged. `write-in-order-shows-by-half-while-its-edge-is-dead` is the test.

- **Cost:** such a batch carries the token's dots, at about ten bytes for each author.
- **Left:** a token that has counts, or a digest of edits: `write-after-an-add-shows-by-half-while-its-edge-is-dead`. Nothing is lost. An enclosure can name only dots, so the cure needs a new format, which we have not tried.
  We did not undo the rule: without it an edit overtakes its token with no fault at all, while this takes a kill within one round trip.
