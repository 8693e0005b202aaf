# A late batch took a total past the barrier

Seed 277 of `--double-losses` failed at `475e1ae3`, after a change to packs had altered its history. Edge 2 showed a count of 21 with an add that was on only two other disks. No count ended wrong, but it would have if those two had then been lost.

A keeper that is short of a total [writes it into each new batch](judging-a-passed-total.md#late-copies), and a mate hears it from there. Offers did not pass the barrier. In the trace, edge 2 had been sent only offers, answers to them and challenges by that side since the split healed.

| Design | |
|---|---|
| Do not raise the tree from a batch | The mate would still tell the third keeper of the total. |
| Hold the offer as any total is held | It would wait for its own batch, and two late batches for each other. |
| **Hold it for every exposed batch that is not late, and for the late ones before it** | Chosen. It may rest on its receiver at once. |

## Which are before it

At first that order was the barrier's own. But a restart of the edge or of a peer exposes batches again, in the order of their ids, and a late batch then went before an earlier one that its total may count.

| Order | |
|---|---|
| By the totals that the batches name | Two batches may be late at different nodes, so totals do not order them. |
| By arrival | It is lost in a restart too, and a carrier's copy becomes late after it arrives. |
| **By a turn that a copy takes as it becomes late, stored with it** | Chosen. It costs about three bytes for each late batch. |

A message now holds only consecutive turns. It used to wait only for the batches before its first, and so skipped any between its own. To wait for those instead would let two messages wait for each other. Retries deliver late batches in turn, or the held ones could fill the window.

A late batch that was stored before turns were has turn 0, and those have no order among themselves.

## What an independent review found

All by reading. No history has shown any of them.

- **Two more places lost the order.** Batches that are enclosed with a total went in the barrier's order, so after a restart their receiver gave them turns by their ids. And a merged batch took a new turn, behind batches whose totals might count its first part. Both now keep their turns.
- **The first script passed before the fix too.** So did a second, in which only the earlier batch had another disk. (That one first went astray because the simulator counts cuts, and it cut a link twice.) A unit test of the pending log now checks the turns after a restart. No test yet makes the barrier itself hold a later turn for an earlier one across a restart.
- Two offers can wait for each other if a batch of the earlier is folded meanwhile. That ends after 450 ms, when they enclose what they wait for, or after 1.5 s, when they are dropped and made again.
