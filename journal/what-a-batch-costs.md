# What a batch costs its keepers

## Receipts

A batch took two offers, two notices, four questions and six answers, and the mates folded it 150 to 300 ms after it came. Now each keeper sends its answer unasked, in the turn that counts the batch.
Questions remain for receipts that are lost or early.

**The model came first, and changed the argument.** An answer needed no session to be safe, since a wiped mate gets the batch back from whoever asked. A receipt can be for a batch that its receiver gets only after
the wiped sender has covered it. Without the session, `tests/ledger` finds a whole keeper that lacks a folded batch. With it, receipts hold under two faults, overtaking batches and pacts.

Two things showed that the old timing had hidden:

- A phone ignored the later receipts of a request once an earlier one had moved it *forward*, and sent those batches again. It now does so only when it is sent back.
- In seed 68 of `--seals`, every edge showed its own readers two adds that had died with their ledger. Phones are sent such a total only after a roll call, and the judge took that for a wrong list.
  It now begins to compare current phones once edges share what they show of lost writes. In the end each phone must still equal the edges.
