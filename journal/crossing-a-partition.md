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
  show a value that no replica ever had. The overlay shows only rows that some edge derived, but for [their caps](#when-counts-rise-after-the-choice).
- *Ask the edge about the few keys in question,* to save the whole download. An edge has no index from keys to derivations, so each such request would scan the view.
- *Let phones carry the edits across, encrypted.* That is exact. But a phone would need every edit that some edge may lack, so one dead edge would double every download.

## When both sides changed one row

Then neither version is the newer, and the phone must pick one. Keeping its own misses a cap that the other side lowered. Taking the edge's undoes a cap that its own side lowered.
So it tries each version against the view's conditions, each with its own side's counts, and lists the row just if both sides do.

The first 20,000 histories found one bug, in two of them. A dead row of the edge's may replace one that the phone shows, and it also replaced one that a cap kept out of the list.
They also showed that the check was too strict in one case: it took a row that an edge lacked for removed, when that edge was only behind.

## When counts rise after the choice

That rule was not enough, as an independent check showed. A raises a cap from 10 to 30, and C inserts the contract again. A phone goes from C to A. Both sides list the ad, so it keeps its own version, with the cap of 10.
Ten impressions later it drops an ad that every edge lists. Our random histories missed this, because their phone never counts.

Always taking the higher cap is no cure. To the phone, that history looks just like one in which its own side lowered the cap from 30 to 10. Nor is switching versions once the lower cap is reached, for the same reason.
We built neither. The phone needs to know which cap is the newer, so a view's state now labels the updates of each column that a count is compared with (`flow/src/view/limits.rs`), and the phone puts the newer cap in the version that it keeps.
If no update explains the difference, one side inserted the row again, and the number of dead dots shows which.

| Attempt | Histories | Lost | Lingered | Came back |
|---|---|---|---|---|
| Always take the newer cap | 1,000 | 0 | 3 | 8 |
| But never let that bring a dead row into the view | 4,000 | 0 | 13 | 0 |
| And drop it if the edge does not list its own version | 6,000 | 1 | 0 | 0 |
| **And keep our cap when the edge's row stands, but its cap loses** | 12,000 | 0 | 0 | 0 |

Two dead versions may mean that the row is gone altogether. The old rule had been hiding such rows by luck. The next independent check found the mirror of the last case, where our row stands and our cap loses. That is fixed too.

## When an update outruns its insert

A stamp can bring an edge an update of a row that it lacks. The edge then publishes the death of the old cell, and has no row to put in its place. So a phone that had the row dropped it for a sync or two. An audit found that.
An edge cannot hold such a death back, because a table does not record which edit killed a dot. Instead the last piece of a download names the rows that updates wait for, as a rule none, and the phone forgives such a row one death for each.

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

One case errs the other way. A row that only the phone's side has added leaves, if the other side has rewritten something that it rests on, such as its contract. But if some row that both sides list rests on that contract too,
and shows nothing new, the phone learns from it which dots replaced which, and keeps its row. In 6,000 histories that cut such early drops only from 1,862 to 1,755, since most random rewrites change a value.

## Open

An independent check of `80ffa2a` found these wrong answers on real edges, split `AB|CD`. In each the phone holds the view, and is told that it is current. Each ends when the sides meet.

| History | What the phone does |
|---|---|
| C counts up to the cap and deletes the contract. A inserts the contract again. Sync at A, then C | Keeps the ad. An edge sends no count for a row that it does not derive |
| A rewrites the contract. C reaches the cap, or deletes the campaign. Sync at A, then C. C raises the cap, or inserts the campaign again | Lacks the ad. It takes no new row that it knows to rest on a dead dot |
| C inserts the contract again. Sync at C. Both sides insert the same new campaign on it. Sync at A | Lacks the ad, for the same reason |
| A raises the cap, and C inserts the contract again. The phone counts up to the old cap, and syncs at A, C and A | Drops the ad at C, and does not regain it at A |
| A inserts the contract as inactive. C moves the campaign away, and after a sync moves it back. Sync at C | Lists the ad until it next syncs at A |
| Three sides. One moves the campaign, and another raises its cap and counts past the old one | Drops the ad, if it holds the counts too |

Our own histories, with inserts of one key on three sides at once, lost one row in 108,238 syncs (seed 5357, before caps had labels).

Each fix so far has added a rule to the overlay, and each check has then found a history that the rules miss. They have one cause: the phone guesses which dot stands for which row and column, and forgets a version once it has passed it over.
So the next attempt should not be another rule. Two designs would remove the guessing, and neither has been built.

- **While edges are diverged from it, send the phone the join's inputs for the rows in question,** projected to the columns that the view reads, and merge them as held tables are merged. That shows it contracts, which its role may not read.
- **Let the phone carry the edits that the edge lacks, encrypted,** and have the edge derive the merge. We rejected that above for its cost while an edge is dead. But it is exact, needs no overlay, and could be limited to the most recent edits.
