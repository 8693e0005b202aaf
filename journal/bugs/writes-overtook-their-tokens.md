# A write in order showed without the one before

An independent check of the edges found both, and recorded histories met the second. A commit waited for its token only at its own edge.

- `later-write-in-order-shows-without-the-earlier`: a campaign was listed without the impressions that had used it up. Edits spread at once, and totals a round later.
- `write-with-an-add-overtakes-its-token`: a keeper showed the edit that a batch enclosed, ahead of an earlier delete.

| Design | |
|---|---|
| Put the token's dots and totals in the edit | A token may have only digests. And a total in an edit would pass no barrier, and have no shares. |
| Have the commit wait until the totals are everywhere | It would be refused for want of a network. |
| **Keep the order at each hop** | Chosen. |

An edit that follows counts is given out only in an answer, which has all the sender's totals, and which tells the receiver to do the same.
An enclosed edit in order rests on its own dots. So it is stored at once, but shows only when it has been fetched in turn, or a roll call has found that no edge has it.
If the token only lists edits, it [rests on those instead](write-in-order-showed-by-half.md).
An edge of `2c0f1acd` obeys both, but passes such an edit on without totals.

`scripts/order.rs` watches twelve edges in each millisecond.

## Cost

An edit whose token has counts takes one more round trip at each hop, and a comparison of totals. An edge asks a peer for that at most 20 times a second, and about once a second in a storm. These are bounds. [Measured](writes-in-order-sent-whole-buckets.md), it first cost far more than we thought.

## What is left

Adds, and edits that a device relays, still overtook their tokens. [Ties](../ties.md) ended that.
