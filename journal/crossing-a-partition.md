# A phone that crosses a partition

**Overturns** the last section of [view-metadata](view-metadata.md), where an edge that had diverged from a phone sent it elsewhere, and the two overlays that followed.

**Overturned in part** by [removals-beyond-the-bound](removals-beyond-the-bound.md): files now travel without edits, and a phone that cannot carry enough no longer keeps its whole list.

## The problem

Split `AB|CD`. A changes the cap of campaign 3. C inserts its contract again, and deletes campaign 4. A phone syncs at A, and from then on at C.

A's row for campaign 3 rests on the new cap and the old contract. C's rests on the old cap and the new contract. Each side knows that the other's
row is dead, and nobody has derived the row with both changes. So merging the two states loses an ad that every edge lists.

## What did not work

In 1,000 random histories of three sides, with about 18,000 syncs at an edge that lacked an edit which the phone had met:

| | Rows lost that the phone, the edge and the merge all list | Rows kept that the edge and the merge have removed | Removed rows that came back |
|---|---|---|---|
| Merge the two states | 222 | 13 | 1 |
| Refuse, and keep the old list | 0 | 2,637 | 60 |
| Forget, and take the edge's state | 0 | 0 | 2,271 |

So the phone took the edge's state, and kept beside it an *overlay* of what it knew besides, from which it guessed at the merge. The first (`33c14bf`) gained six rules, one for each history that a check found.
The second kept every side's last state, and had edges label which write replaced which. It took 1,200 lines, and still needed five excuses in the promises.

Neither could be right. The holder of a view is told nothing of a row that the view leaves out. If A deletes contract 1 and inserts it again, while C moves a campaign to it, the phone is sent the same bytes
as if A had inserted another contract. One merge lists the campaign, and the other does not.

Our own random test hid this. It dropped conflicting inserts, counted such rows apart, and gave the merge the phone's own counts.

## The design

**Only an edge derives, so the phone brings it the edits.** We had rejected that twice, because one dead edge would double every download. That took for granted that the phone must carry *all* that some edge lacks.
It need carry only the newest, if it says so when they do not suffice.

1. With each download the edge gives the phone the safe edits that it does not know to be everywhere, and that the phone does not carry yet. Each is sealed by itself, once for all phones.
2. An edge that lacks an edit which the phone has shown asks for it, merges it as if a peer had sent it, and answers the next request. Its frontier then covers the phone's, so the download is an ordinary one.
   It now derives the rows that this brings back, so it sends their counts as for any row: exactly, as far as the merged cap is concerned.
3. If the phone cannot supply them, it keeps its list, hands over its writes, and is told that it is not current.

The phone itself refuses any download that lacks an edit which it has shown. So its rows are always some edge's, and nothing else here can make an answer wrong.

**Which edits are everywhere?** To intersect every edge's frontier would put kilobytes in each hello. Instead a hello has one byte: the rounds since its sender heard of a link that was silent, or four rounds
without an edit. Each edge keeps its count at most one above its links'. Once the count exceeds the cluster's diameter, the edits from before then are *settled*. That takes 8 s in a small cluster.
It is a guess by time, which is allowed: a wrong one costs a sync that is not current.

| Condition | How |
|---|---|
| A phone can neither read nor forge an edit | ChaCha20 and keyed BLAKE3, as a synthetic IV, under keys derived from the seal keys. It sees the dots, which a cursor has anyway, and the length. |
| None from before a restore, or under a dropped key | The tag covers the charter's `restoration`, and the keys follow the charter. |
| Whole, safe, and with what it rests on | Only the safe replica's edits are sealed, each with its predecessors' dots. An edge takes none without those. |
| A phone is no copy | Nothing that it brings counts as a peer's word, so it makes no write safe. |
| Paced | 1 ms for 16 bytes, on an account of its own. Only edits that the cluster made can be added, and each once. |
| Bounded | An edge gives the newest 256 KB. A phone keeps 1 MB. |

Two things follow that nobody asked for. Phones now spread edits across a partition, so an edge's own readers see them too. And a phone may bring back a safe edit whose two disks were lost, where it used to reset.

## Cost

    cargo test -p driftwood-protocol --test device a_return_pays -- --nocapture

The edits are of Pinecrest's kinds, at its 500 an hour. Times are the core's, in a test build on a busy machine, and leave out TLS. An ordinary return is about 1.7 MB.

| | More bytes for a return | More of the edge's CPU |
|---|---|---|
| All edges well | 159 (one edit) | Within the noise, which is about 0.1 ms |
| One edge dead for an hour | 91 KB | 0.05 to 0.25 ms |
| One edge dead for three hours or more | 261 KB, the bound, which is 15% of a return | The same, within the noise |
| The sync that hands over an hour's edits | 91 KB up, and one more request | 11 to 22 ms for all edges and the phone together, once for each side |

In one later run the same sync took 0.93 ms with the edits and 0.81 ms without while all were well, 1.03 and 0.78 ms after an hour, and 1.12 and 0.89 ms at the bound.
A phone that syncs often is given each edit once. The crossing itself downloads only the rows that differ, where the overlay fetched all the rows again (181 KB) and then made two requests for each sync.
While an edge is dead, a return's reply can exceed 128 KB, and so shares the edge's bounded memory for replies. When that is short, the edits go 32 KB at a time.

## Checks

The simulator played 2,000 new seeds of each kind but `--changes`, and compared some 570,000 current phones with their edges' tables. None had a wrong row. The check itself was wrong once, about a game that was ahead of its edge.
Each of the six bugs that are planted in the relay fails a test in `crossing.rs`.

## Carrying SQL files

An edge cannot decode an edit of a table that it does not know. So a phone that had shown one kept its old list on the other side, with any ad that was removed there.

| Option, weighed on paper | Why not |
|---|---|
| Keep the edit undecoded until the file comes | It may also remove rows of known tables, and the edge could not tell |
| The phone sends the version that it follows | It is not sealed, so any phone could apply a file |
| Seal the files into each edit, or each reply | While an edge is dead, copies would push the edits out of the phone's 1 MB |
| **Seal the files as one more edit, whose dot is their hash** | Chosen. A phone carries them once, and neither its code nor any message changes |

Files settle by the same calm rounds as edits, and a few more, since no link confirms a file and a cut takes 3.2 s to show. A file that was safe where it was sealed is served at once, even by an edge that is cut off alone.

Files are given and asked for only with edits. So a phone whose *view* a file has changed is still not current at an edge that lacks only the file. To fix that, give files with no edits too, and ask for them when the request's version is the greater.
That is a few lines, but it overturns the documented answer of an edge that is behind, and its tests. We have not tried it.

## What is left

- **Counts do not cross,** but for the bounds that the phone was sent. That is [stop 7](../docs/promises.md#where-the-promises-stop).
- **Beyond the bound the phone keeps its list,** which is the second row of the table above, but honest. The overlay did pass removals on there, and called its guesses current. That was [fixed later](removals-beyond-the-bound.md).
- The load tool's light phones carry nothing. They go to another edge if theirs lacks an edit, so its figures leave out the cost of a dead edge. Its real phones do carry.

## Wrong guesses

- *An edge that has an edit need not be handed it.* A stamp that was committed at a cut-off edge, and then retried elsewhere, waits there behind earlier unsafe edits. It is now sent to devices at once, and still waits its turn to be called safe.
- *A phone has the edits in order.* It has each edge's in order. An edge now goes through them a few times.
- *Hand over all that the edge lacks,* and not only what the phone has shown or staged. The phone then showed part of the edits of an edge that had given it no list.
- *An edge that caught up on a whole state has nothing to give.* Its peer now sends the unsettled edits beside the state.

**A test's limit met this cost.** `a_cluster_under_writes_takes_new_files_…` bounds what a phone is sent just after a file that leaves its view alone. It failed with 4,413 bytes against 3,760, since the phone is now given the files to carry.
The limit now allows for the new file's 991 bytes, as it already did for relayed edits. In 18 runs that left 334 to 343 bytes to spare. To send only a seal over the version that the phone stores anyway would save those bytes, and is not built.
