# A write in order showed by half while its edge was dead

An independent check of the edges found it, in [the fix for writes in order](writes-overtook-their-tokens.md). An edge died just after it had committed, with a token, a write that edits and adds.
The others showed the add and not the edit, on current pages, until it came back. The edit that the batch enclosed rested on its own dots, which only the dead edge could give.

If the token only lists edits, the enclosed edit now rests on those. The format is unchanged. `write-in-order-shows-by-half-while-its-edge-is-dead` is the test.

- **Cost:** such a batch carries the token's dots, at about ten bytes for each author.

If the token has counts, the edit still rests on its own dots, and the batch also encloses a *permit* with the token's dots and counts (`edits/permits.rs`). An edge that shows all those shows the edit in its next round.
A permit has the form of an empty write, so that an earlier release can store it and pass it on. A message of its own could be lost apart from the batch.
The tests are `write-after-an-add-shows-by-half-while-its-edge-is-dead` and `an_enclosed_edit_shows_without_its_edge_where_its_token_is_reached`.

- **Cost:** such a batch carries up to 64 counts, and each edge that gets it writes and erases one record.
- **Left:** a token that has only a digest, as that of a list has: since [ties](../ties.md), its add waits with its edit.
  We did not undo the rule: without it an edit overtakes its token with no fault at all, while this takes a kill within one round trip.
