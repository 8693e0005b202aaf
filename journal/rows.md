# Rows that devices write

**The question.** Devices wrote only tallies. What is the smallest design in which they write rows, with memory that follows the rows and no clock entry for a device?

## Chosen

**A row is a lattice with no dots** (`lattice::RowState`): the latest insert of its key, with the updates that name it. [The rule for rows](rule-for-rows.md) says why, and what it replaced.

**A write travels as an update that no book counts.** Its cell has the key and the state. So the outbox, stamps, limits, pace, policies, wholeness, days and the export serve it as they are.

**Edges store rows in an ordinary table,** hidden, that keeps all concurrent inserts. The edge that is handed a batch inserts the join of each write and of the versions that it has, in place of those, and the batch encloses that edit. Only edges have dots. Whoever reads a key joins its versions, so it does not matter which edges take a write, or how often. A sweep joins the versions that edges made apart.

**Devices hold an ordinary slice of that table,** whose condition is the policies. They keep their own writes on top until a download covers them.

No message between edges is new.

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

- **Times could rise across lives.** A hostile time in one life then kept honest writers out of the next, since edges bound how far a time may leap. The cause was that a delete forgot the row's time. Lives are gone, and the time now never falls.
- **A batch's cells are its writes.** A forged batch can list a cell that no update names, and so no limit has judged.
- **An edge that holds a batch can ignore its repeat.** The repeat can be the copy that reaches a keeper, which then counted the adds without the rows. The simulator found it (`--rows --aimed 2 --no-packs`, seed 3).
- **A keeper counts all of a batch or none.** It leaves out a clone's writes under stamps that it has counted, so it must leave out their rows too (`--rows`, seeds 13 and 23).
- **A batch that agrees with the keeper's mark is a retry.** Once a keeper has counted a clone's later writes, its mark has that clone's hash. The clone's next batch then passed for a retry, and brought the rows of the writes that had been left out (`--rows --forks`, 3 of 200 seeds). A batch is now a retry if the keeper has those rows.
- **A current edge that lacks a device's folded row has lost it.** It may only be a few seconds behind. A check now claims such rows, so that a roll call decides (`--rows --no-packs`, seed 21).
- **Folded writes leave the outbox.** Its last page keeps them until it is full, so they are now blanked, and a tag keeps the hash.
- **`GRANT ALL` means no limits,** as it does for tallies. It is the only way to grant updates and deletes, so every device would have gone unpaced.

## An independent history

Seven histories of rows under faults, with 3,823 writes, were recorded by someone who had written none of this (`faults/independent/rows`). One passed. Its judge was loosened after the first, to let an edit land on a concurrent insert that wins, and nobody has reviewed that.

- **Adds counted twice, in three histories. That is fixed.** A device sends (2, 4] to one edge and (0, 4] to another. A second device relayed both edits to an edge without a keeper, whose overlay knew a batch only by where it began. It now leaves out the stamps that it has.
  The first guess was that the batch lost its digest on the way. That is true, and is not the cause. The same seven seeds were then played once each on `6d29e789`, with 3,971 writes: nothing doubled, five passed, and 7107 and 7112 each had an overruled insert that was not reported. Random search in the simulator never found the doubling. A script now does (`a_cut_off_edge_counts_each_sale_once_…`).
- **A cut-off edge showed a row without its add.** That was the same cause: it took (0, 4] for the (0, 2] that it had overlaid. With that bug planted, the script shows two rows and one add. The case on real processes still roams at random, and must now pass.
  The first script, and a case in a fixed order, passed with both bugs planted: a phone sends nothing twice unless a reply is lost or a keeper lacks it.
- **Inserts vanished unreported,** which the next section ends.

Six other histories passed, with lost disks, clones, slices and upgrades from `c662031f`, as did two loads. In one more a restored phone stayed in doubt. That is probably the changelog's case of a witness on the folder's volume, and was not confirmed.

## Inserts that vanished

This was the second rule, which was never released. [The third](rule-for-rows.md) has replaced it. The costs and figures below are those of the first two.

A row first had a *life*, as in a causal-length set, and the later life won whole. So a delete took inserts that it had never seen. Only a device that was still waiting for its insert could report that: not one whose insert was already safe, and no server.

| Option | Verdict |
|---|---|
| Keep the rule, and report more | A device would keep each insert for good, and a server has nowhere to be told. |
| Last writer wins, with a delete at the time of the insert that it saw | It passes the cases as they were written. Swap the two clocks, and a safe insert vanishes again. |
| A name for every removed insert, for good | Exact, but 8 bytes for each insert. After 100 inserts over a row of 200 bytes that is four times its size, and each write carries them. |
| Let the keepers' marks tell a retry, and forget the names | Any edge takes rows, and a cut-off one has no marks. Its copy of a retry could not be told from a new insert when the sides meet. The export merges in any order too. |
| Edges raise a floor, never above an insert that stands | The result would depend on the order of arrival, so the export could differ from the edges. |
| The eight latest names | Built first (`9d64c779`). An independent check broke it at once: one offline phone that saves a key eight times uses them up, and then takes a safe insert with its delete, or undoes a later edit with no delete at all. |
| A time for each writer that has inserted the key, for good | Exact, but a clock entry for each such device, and a hostile one could forge enough to freeze the row. |
| **The same, for the 32 latest writers** | Chosen. One writer's inserts take one place, however many they are. |

We had rejected that at first, since a writer's rank moves: one that is dropped can come back, and the join was then not associative. A *floor* mends it. All that is at or below the floor is dropped in any order, and the floor only rises.
An edit of a writer's earlier insert may beat its later one by the clock, and still be deleted alone. So a writer keeps each value that no later insert of its own has beaten.

A device's name is its writer's, so a restored one has another. An edge's lasts for a run. A prepared stamp has its own, since it may be committed after later ones. A device that cannot read a key keeps the time of its last such write, or a clock that went back would put its insert under its own delete.
An edge keeps the time of each row that may be waiting for its adds, and writes that key later. A name for each such write would also keep two inserts from mixing, but 32 saves at one edge would then forget another writer's insert.

**What is left** is a known issue: an insert is dropped once 32 other writers have later ones. With right clocks one server would have given the same row.
An insert that loses by the clock stays, hidden, and shows again if the winner alone is deleted. It is reported if it has lost on delivery, and not if it loses later, as an edit is not. Its adds count, since it stands.

At first an insert removed those that it had seen. An edit that was made apart from it was then lost, however late its clock. It now overwrites them, which takes no more bytes.

The state's encoding is new, so the storage version is 12. Old states are read as they are: each life becomes one insert. An old write that is still unsent keeps the old rule, and its report. Edges of version 11 cannot read the new form, and drop such rows. That version was never released, so the changelog only says to stop them all.

## What it costs

- Each write sends its whole row to every edge and holder.
- A deleted key is kept until its day closes, or for good.
- A repeat whose enclosed edit no keeper needs leaves a gap in its edge's dots, as an abandoned stamp does.
- A clone's write of rows alone shows at edges even if its keepers count it nowhere, and the export then lacks it. Its device has it in doubt.
- Each writer that inserts a key without having seen the others leaves a copy of its values, up to 32.

## Measured

`driftwood`'s example `row_costs`, with five edges and 100 devices in one process. No run had a quiet machine.

| What | Goal | Lives, test profile, load 30 to 45 | Today, release, load 95 | Today, release, on six cores of their own, load 55 |
|---|---|---|---|---|
| Row writes a second, safe and read back | 10,000 | 6,500 and 6,000 | 750 | 4,100 |
| A local write shows, median | 5 ms | 0.8 and 1.0 ms | 2.3 ms | 1.0 ms |
| The same, 99th percentile | | 7 and 16 ms | 20 ms | 2.8 ms |

So the rate is not shown, and the two rules were not timed side by side. The return's time before and after is still owed.

After 4,000,000 updates, each of 40,000 rows of 200 bytes is stored in 235. The same number of inserts, each by a new writer, was stopped after six minutes: a row of 32 inserters is much slower to merge.

Four devices edited each of 10,000 rows of 200 bytes again and again, at three real edges with default settings:

| Edits of each row | An edge's resident memory | A device's folder | A first download |
|---|---|---|---|
| 1 | 59 to 67 MB | 6.5 MB | 2.12 MB |
| 10 | 64 to 75 MB | 3.6 MB | 2.13 MB |
| 30 | 71 to 78 MB | 2.2 MB | 2.13 MB |

The run did not reach 100. A test does, for disks alone, with a short log.
