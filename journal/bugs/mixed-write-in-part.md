# A lost disk took only part of a write with edits and adds

**How it showed.** A write inserted a row and added an impression, and was only saved. Its batch was lost on the way, its edit was fetched, and its edge lost its disk. The row stayed for good, and the count never came.

**Cause.** Edits are fetched by every edge, and batches are offered to keepers. Neither knew of the other.

**The options,** weighed on paper:

| | Why not |
|---|---|
| The edit encloses the batch | Every edge would carry it to the keepers. And a difference of states has no place for it |
| A message of its own takes both to one peer, and neither leaves before that is confirmed | A second courier, with its own backlog, retries and stand-ins |
| **The batch encloses the edit, and edits wait as totals do** | Chosen |

**Fix.** An edge that stores such a batch commits its edit in the same transaction, as it would a stamp. While such a batch is short of its copies, answers with edits pass the barrier that totals pass.
An answer to an edge that catches up always did.

**Cost.** The edit crosses to the keepers twice, and lies in their piles until it is folded. While mixed writes are under way, edits spread about a round trip later. Other writes pay one byte for each batch between edges.

**What stays.** Other edges may show the adds at another moment than the edits. To change that, every report of totals would wait for edits.

Two lost disks can still part a write: 24 of 700 histories of `--double-losses` did so, before the simulator excused it. In the one that we traced, a phone had been given the edit and brought it back. From the code, an edge that was only
sent the batch to carry also passes the edit on at once. We did not make such an edge wait, since each stand-in would then look for another.

**Tests.** `sim/src/scripts/whole.rs`. Random histories now have such writes, and must end with each whole or absent.
