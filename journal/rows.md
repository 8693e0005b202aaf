# Rows that devices write

**The question.** Devices wrote only tallies. What is the smallest design in which they write rows, with memory that follows the rows and no clock entry for a device?

## Chosen

**A row is a lattice with no dots** (`lattice::RowState`). It has a *life*, which each delete and each insert after a delete raises by one, as in a causal-length set. Within a life it has a *birth*, and a time and a value for each column. A later life wins whole. A writer's time is its clock, or one more than the latest that it has seen, so an edit beats what it has seen. The join drops what is beaten. A deleted row keeps its life and its birth, so that an insert can learn whether it had any effect.

**A write travels as an update that no book counts.** Its cell has the key and the state. So the outbox, stamps, limits, pace, policies, wholeness, days and the export serve it as they are.

**Edges store rows in an ordinary table,** hidden, that keeps all concurrent inserts. The edge that is handed a batch inserts the join of each write and of the versions that it has, in place of those, and the batch encloses that edit. Only edges have dots. Whoever reads a key joins its versions, so it does not matter which edges take a write, or how often. A sweep joins the versions that edges made apart.

**Devices hold an ordinary slice of that table,** whose condition is the policies. They keep their own writes on top until a download covers them.

No stored form and no message between edges is new, so the storage version stays.

## Rejected

| Option | Why not |
|---|---|
| A counted cell for each write | Keeps every write for good, and caps a row at 2,000 bytes |
| A new lattice of registers with its own replication | A second path for healing, backups and downloads, and no wholeness with adds |
| Compiling to a `MAX` over a grow-only table | Keeps history, and a view above it sends devices the rows that it reads |
| Showing one version until an edge has joined them | A read would go back after a partition heals |
| Dots derived from the write, so that edges make the same edit | The dots of a table's clock would no longer be dense |
| A dot for each device | The clock would grow with the fleet |

## Wrong guesses

- **Times could rise across lives.** A hostile time in one life then kept honest writers out of the next, since edges bound how far a time may leap. Each life now starts from the clock.
- **A batch's cells are its writes.** A forged batch can list a cell that no update names, and so no limit has judged.
- **An edge that holds a batch can ignore its repeat.** The repeat can be the copy that reaches a keeper, which then counted the adds without the rows. The simulator found it (`--rows --aimed 2 --no-packs`, seed 3).
- **A keeper counts all of a batch or none.** It leaves out a clone's writes under stamps that it has counted, so it must leave out their rows too (`--rows`, seeds 13 and 23).
- **A current edge that lacks a device's folded row has lost it.** It may only be a few seconds behind. A check now claims such rows, so that a roll call decides (`--rows --no-packs`, seed 21).
- **Folded writes leave the outbox.** Its last page keeps them until it is full, so they are now blanked, and a tag keeps the hash.
- **`GRANT ALL` means no limits,** as it does for tallies. It is the only way to grant updates and deletes, so every device would have gone unpaced.

## An independent history

Seven histories of rows under faults, with 3,823 writes, were recorded by someone who had written none of this (`faults/independent/rows`). One passed. Its judge was loosened after the first, to let an edit land on a concurrent insert that wins, and nobody has reviewed that.

- **Adds counted twice, in three histories. That is fixed.** A device sends (2, 4] to one edge and (0, 4] to another. A second device relayed both edits to an edge without a keeper, whose overlay knew a batch only by where it began. It now leaves out the stamps that it has.
  The first guess was that the batch lost its digest on the way. That is true, and is not the cause. The same seven seeds were then played once each on `6d29e789`, with 3,971 writes: nothing doubled, five passed, and 7107 and 7112 each had an overruled insert that was not reported. The simulator, which never found the doubling, has no script for it.
- **Inserts vanish unreported, and rows and adds come apart.** Those five cases are open.

Six other histories passed, with lost disks, clones, slices and upgrades from `c662031f`, as did two loads. In one more a restored phone stayed in doubt. That is probably the changelog's case of a witness on the folder's volume, and was not confirmed.

## What it costs

- Each write sends its whole row to every edge and holder.
- A deleted key is kept until its day closes, or for good.
- A repeat whose enclosed edit no keeper needs leaves a gap in its edge's dots, as an abandoned stamp does.
- A clone's write of rows alone shows at edges even if its keepers count it nowhere, and the export then lacks it. Its device has it in doubt.
- Two inserts of one key that were made apart do not merge their columns.
- An insert is reported as overruled if it was replaced before its device saw it in a download, even if others saw it.

## Measured

`driftwood`'s example `row_costs`, in the test profile, with five edges and 100 devices in one process, on a machine with a load of 30 to 45:

| What | Goal | Two runs |
|---|---|---|
| Row writes a second, safe and read back | 10,000 | 6,500 and 6,000 |
| A local write shows, median | 5 ms | 0.8 and 1.0 ms |
| The same, 99th percentile | | 7 and 16 ms |

So the rate is not shown. A release build on a quiet machine is still owed, as are the example's figure for metadata and the return's time before and after.
