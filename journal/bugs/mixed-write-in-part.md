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

## Two lost disks

After that fix, two lost disks could still part a write: 24 of 700 histories of `--double-losses` did so. There were two ways, each now shown by a script.
A phone had been given the edit and brought it back. And an edge that was only sent the batch to carry passed the edit on at once. From the code, a retired edge also handed over a deferred edit without its batch.

**The options for phones,** weighed on paper:

| | Why not |
|---|---|
| Devices are sent the edit only once the batch is on three disks | A side of two would never show it |
| They are sent its rows, but not given it to carry until then | A phone that crossed from a side of two would keep its old list, which is a wrong answer |
| The edge looks up the batch when it seals the edit | The batch may be merged with many others, or folded under a pact, and an index would have to survive restarts |
| **The edit's encoding has the adds in front** | Chosen. The log, deferred stamps and the relay keep them with no code of their own |

**Fix.** An edge that gets such an edit from a phone or a retired edge makes the same batch again, and takes it as it would a stamp that is committed twice. Edges that only fetch the edit ignore the adds, or each would carry them to the keepers.

A carrier's edits now wait as a keeper's do. We had feared that each stand-in would then look for another. But it offers the batch to a keeper first, and all edges rank stand-ins alike, so they should meet among the same few. We did not measure that.

**Cost.** The adds, and about 25 bytes, cross to every edge with the edit, and are twice in the batch. They count against what a phone carries. Other writes pay nothing.

**What stays.** Three lost disks can part a write, and a keeper that a pact left out counts as one, as it does for totals.

**Tests.** `sim/src/scripts/whole.rs`. Random histories now have such writes, and must end with each whole or absent. The simulator's excuse for two lost disks is gone.
