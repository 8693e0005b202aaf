# A resumed sync reflects what its earlier attempts made safe

## The problem

A current list must reflect the device's own batch. An edge did that by showing at once the cells that it was sent (`ledger/showing.rs`).
An update that is safe is not sent again. So when a reply was cut after its receipts, the next attempt sent nothing, and another edge
called its list current a second or two before gossip brought the counts. A phone whose own impressions had capped an ad still listed it, 57 times in 64, with no fault at any edge.

It has more forms than the cut reply:

- The reply to a large batch is lost. The next attempt sends a small first piece, hears that all is folded, and skips the rest.
- The game is killed between the receipt and the end of a pack.
- A load balancer sends the requests of one sync to different edges.
- A view is subscribed to just after the updates became safe.

The simulator missed it because its calm histories had no cut links, and it judged what edges had, and not what a phone ended with. The load tool's model had the check, and met the case only when a slow link dropped at the right byte.

## Options

| Option | Why not, or why |
|---|---|
| Send the updates again until a download ends | The outbox must keep what is folded, and the whole batch crosses a link that has just dropped. It does nothing for a later subscription. |
| Wait until gossip must have come | Two to four seconds for each resumed sync, and devices give up on an edge after two. A device's clock cannot say that the time has passed already. |
| Name only the ledger, and fetch all its totals | Nothing to store, but the edges' cost follows the ledger's keys (about 100 KB for 40,000), and not the device's. Kept as the fallback. |
| **Store and send the sum for each cell** | About 2 bytes a cell, and only after an attempt that did not finish. With the amounts, the edge can tell which cells may reach an alarm, and usually asks no keeper at all. |

The sums are noted in the commit that makes their updates safe, and cleared when a sync ends with every download finished. One reply that does both writes nothing more.
Beyond 16 KB, and after a new subscription or a salvage, the record says "any cell", and the keeper sends all its totals. That costs the subject 10 s of its credit.

Each reply names its edge's run, in 8 bytes. While that stays the same, the later requests of a sync do not repeat the sums. When it changes, the downloads are asked for again with them.

If those updates may change a list, and no keeper that has counted them answers, the list is given and is not called current.

## Wrong guesses

- The lookup first went out beside the request's own uploads. After a partition, the keeper then answered "not counted" a moment before it was handed the batch. It now follows the uploads.
- "What this session's receipts made safe, this edge shows" is false where a receipt says that more is folded than was sent. That was the lost reply to a large batch.

**The price of a lookup at a keeper.** A lookup of all cells first cost its subject 10 s wherever it was made. A test that salvages one phone 90 times in a row then ran out of credit, and took 273 s where it had taken under 15.
At a keeper no totals travel, so there it now costs 1 s.
