# A phone that crosses a partition

**Overturns** the last section of [view-metadata](view-metadata.md), where an edge that had diverged from a phone sent it elsewhere.

## The problem

Split `AB|CD`. A changes the cap of campaign 3. C inserts its contract again, and deletes campaign 4. A phone syncs at A, and from then on at C.

A's row for campaign 3 rests on the new cap and the old contract. C's rests on the old cap and the new contract. Each side knows that the other's
row is dead, and nobody has derived the row with both changes. So merging the two states loses an ad that every edge lists. The old cure was to
refuse the merge for ten minutes. A review showed what that does: for ten minutes the phone ran a deleted ad, and then it merged after all, lost
campaign 3, and was told that it was current.

## Options

Four were built, and play the same 1,000 random histories of three sides and one phone. Each has about 18,000 syncs at an edge that lacks an edit
which the phone has met. After each sync the phone's list is compared with its list before, the edge's, and that of a replica which has all the edits of both.

    cargo test -p driftwood-protocol --test download crossing -- --show-output

| | Rows lost that all three list | Rows kept that the edge and the merge have removed | Removed rows that came back |
|---|---|---|---|
| Merge the two states | 222 | 13 | 1 |
| Refuse, and keep the old list | 0 | 2,637 | 60 |
| Forget, and take the edge's state | 0 | 0 | 2,271 |
| **The edge's state, and an overlay** | **0** | **0** | **0** |

`HISTORIES` sets their number. The three losers stay in that test, to show that it can fail.

With the overlay, the phone fetches the edge's whole state, but for the payloads that it has. It holds that state unmerged, so later syncs on that
side are incremental as usual. Beside it, it keeps the deaths that the edge lacks, and its own version of the rows that differ. The two are compared by
key (`flow/src/view/overlay.rs`). The first edge that has both sides' edits ends the overlay.

We had rejected "a provisional row beside the lattice" because it needs a key, which not every view has. That was a wrong guess. The comparison is made below the
cut, before any fold, where the planner nearly always knows a key. Where it does not, the whole row is the key.

Three more were weighed on paper.

- *Guess the merged row,* column by column. It needs to know which dot is behind which column, which a download does not say. With a computed column it could also
  show a value that no replica ever had. The overlay only ever shows a row that some edge derived.
- *Ask the edge about the few keys in question,* to save the whole download. An edge has no index from keys to derivations, so each such request would scan the view.
- *Let phones carry the edits across, encrypted.* That is exact. But a phone would need every edit that some edge may lack, so one dead edge would double every download.

## When both sides changed one row

Then neither version is the newer, and the phone must pick one. Keeping its own misses a cap that the other side lowered. Taking the edge's undoes a cap that its own side lowered.
So it tries each version against the view's conditions, each with its own side's counts, and lists the row just if both sides do.

The first 20,000 histories found one bug, in two of them. A dead row of the edge's may replace one that the phone shows, and it also replaced one that a cap kept out of the list.
They also showed that the check was too strict in one case: it took a row that an edge lacked for removed, when that edge was only behind.

## When both sides wrote one cell

One side sets a contract's `active` to false, and the other to true. Each row then rests on a write that nobody has killed, so the ad ran on, whichever side the phone visited first. We first wrote that down as
something a phone cannot know. An independent check called it what it was, a removal that does not arrive.

Naming every updated cell, as for a table below, would settle each such conflict exactly. We reckon it at 33 KB a return, for a fault that is rare, and did not build it. Instead a view's state names only the updates
that keep their row out of the view. The overlay then shows nothing that rests on that row. A return grew from 1,634,382 to 1,638,375 bytes. If the write of true wins in the end, the ad is off the phone until the sides meet.

## A phone that holds tables

Picking a version is not enough there. An independent check crossed all 289 pairs of 17 kinds of edit on real edges. Phones that held the view lost no row. But one that held
the tables, and derived `ads` itself, kept an ad whose cap the other side had set to 0, because its own side had changed the payload. The conditions that matter were in a view that the
overlay never sees.

A table's rows can be merged exactly, if the phone knows which dot is behind which column. So a table's state now has a *label* for each updated cell: its column and its version,
as one more kind of derivation, which needed no change of format. After every sync of the random histories, a held table equals the merge, also where both sides wrote one cell or inserted one key.
Two first attempts did not: one ignored concurrent inserts, and one dropped a label that a kept row still needed. A return to a phone that holds all of Pinecrest's inputs grew from 1.39 to 1.46 MB.

## Cost

At Pinecrest's size, after 500 edits on each side, in a test build on a busy machine:

| | Down | The phone's CPU |
|---|---|---|
| A sync on the phone's own side | 32 KB | 12 ms |
| The sync that crosses | 333 KB, against 6.8 MB for an install | 312 ms |
| Each later sync, until the sides meet | as usual | 124 ms |

The overlay took 150 KB of disk. Nothing changes for a phone that meets no diverged edge.

## What the holder of a view cannot know

It holds the view and not the tables, and is not allowed to see the tables. So in these cases a removal waits until the sides meet. The row is then one that
the phone's last side lists. A phone that holds the tables has none of the first two, at [the price that we measured](view-or-inputs.md).

- **Both sides inserted the same key, or changed the same join column,** and one of the two writes takes the row out of the view. That write is in no derivation, so to the phone the row looks like one that only
  the other side has added. To tell the two apart, every download would have to name the key of every row, those that the phone may not see included: about 360 KB in an install, and several MB of memory.
  In histories that allow such writes, on three contracts and seven campaigns, no row was lost, 279 lingered and 91 came back, in 18,108 syncs. The same goes for a condition that reads two columns.
- **Neither side's edits remove the row, but both together do.** One lowers a cap, say, and the other counts up to it. Nobody has computed that.
- **The two sides run SQL files in which the view differs.** Their rows cannot be compared. The phone keeps its list, and is told that it is not current.

One case errs the other way. A row that only the phone's side has added leaves, if the other side has rewritten something that it rests on, such as its contract. It returns when the sides meet.
