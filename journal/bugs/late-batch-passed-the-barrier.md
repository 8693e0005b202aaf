# A late batch took a total past the barrier

Seed 277 of `--double-losses` failed at `475e1ae3`, after a change to packs had altered its history. Edge 2 showed a count of 21 with an add that was on only two other disks. No count ended wrong, but it would have if those two had then been lost.

A keeper that is short of a total [writes it into each new batch](judging-a-passed-total.md#late-copies), and a mate hears it from there. Offers did not pass the barrier. In the trace, edge 2 had been sent only offers, answers to them and challenges by that side since the split healed.

| Design | |
|---|---|
| Do not raise the tree from a batch | The mate would still tell the third keeper of the total. |
| Hold the offer as any total is held | It would wait for its own batch, and two late batches for each other. |
| **Hold it for every exposed batch that is not late, and for the late ones before it** | Chosen. It may rest on its receiver at once. |

**Open:** a restart of the edge or of a peer exposes batches again, in the order of their ids. A late batch may then go before an earlier late one that its total counts.
