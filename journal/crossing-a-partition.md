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
side are incremental as usual. Beside it, it keeps what it knew besides. The two are compared by
key (`flow/src/view/overlay.rs`). The first edge that has both sides' edits ends the overlay.

We had rejected "a provisional row beside the lattice" because it needs a key, which not every view has. That was a wrong guess. The comparison is made below the
cut, before any fold, where the planner nearly always knows a key. Where it does not, the whole row is the key.

Three more were weighed on paper.

- *Guess the merged row,* column by column. It needs to know which dot is behind which column, which a download does not say. With a computed column it could also
  show a value that no replica ever had. We later [built this](#the-second-overlay), without the guessing.
- *Ask the edge about the few keys in question,* to save the whole download. An edge has no index from keys to derivations, so each such request would scan the view.
- *Let phones carry the edits across, encrypted.* That is exact. But a phone would need every edit that some edge may lack, so one dead edge would double every download.

## The first overlay: a rule for each case

The first overlay (`33c14bf`) kept one version of each row that differed, and changed it at each sync. It passed our histories, and each independent check then found one that it missed.

| History | Rule that we added |
|---|---|
| Each side changed the row, and one lowered its cap | Try each version with its own side's counts |
| One side raised the cap, and the phone counted up to the old one | Label updates of caps, and take the newer. Four attempts, as each brought back some removed row |
| One side set `active` to false, and the other to true | Name the updates that keep a row out |
| One side added a campaign, and the other inserted its contract again | Learn from a row that both sides have which dots replaced which |
| A stamp brought an edge an update of a row that it lacked | Name such rows in each download |
| The phone holds the tables | Label every update, and merge column by column |

The last check still failed 12 of its 135 stories. They had three causes.

- **The phone forgot.** A version that it had passed over was gone, so a row that one side removed and then listed again never came back.
- **It guessed.** It could not tell which dot stood for which row, nor that two inserts were of one contract.
- **It lacked counts.** An edge sends a count only for the rows that it derives, and only up to the cap that it knows.

Looking for the third, we found a wrong answer that needs no divergence at all. A raises a cap from 10 to 20. C, which is only behind, counts 25. It tells the phone "at least 10", and the ad runs on.

## The second overlay

It removes each cause, and all six rules.

**The phone keeps the last state of every side** (`side.rs`), and decides each key afresh from those. That costs little: an edge has exactly the derivations whose dots it has seen and not killed.
So one pool of derivations serves all sides, and each needs only its frontier, its deaths and its bounds.

**Labels say which write replaced which** (`labels.rs`). Every update of a column that the view reads has one, with its version and whether its value fails the view's conditions. An insert over a row has one too,
with the presence dot of that row's first insert, its *origin*. From these the phone works out which insert and which update win, as the edges will. It puts the winners into a derivation (`merge.rs`), if
the view only tests the column, or only copies it and some side has sent the value. That covers Pinecrest's view but for a change of contract, where the side that made the change has the right row anyway. Held tables use the same code.

**The phone asks for exact counts** of the rows that rest on edits which its edge lacks. That takes one more round trip, and only at such an edge. The edge answers only for rows that it derives, or has derived since it started.

What is left is `judge.rs`. If the labels cannot tell, the phone shows a row that all sides list, and drops any other. And a row stays out if a side that has written it does not list it and has not told its count, since that side may have reached the cap.

The histories now also check the rule as the promise words it, against each side's list when the phone last saw it, and with the edge's true counts. The second mode lets both sides insert or move one row.

| In 3,000 histories of each mode | Withheld, though all sides and the merge list it | Removed by a side and in the merge, but still listed | Lost | Dropped early |
|---|---|---|---|---|
| First overlay | 112 and 130 | 75 and 509 | 0 | 820 and 983 |
| **Second** | **0** | **0** | **0** | 719 and 851 |

The last column counts rows that leave though the merge lists them, at an edge that does not. The promise allows those. The table leaves out [what a holder cannot know](#what-the-holder-of-a-view-cannot-know).

Wrong guesses on the way:

- *A row enters if no side objects.* With three sides, one that had never heard of the row let in a version that was dead. Now all must list it.
- *A row stays if the phone and the edge both list it.* That kept a campaign which was moved back to a contract that the other side had ended.
- *Any side that has written a row's contract may have counted it to its cap.* Not if it has never seen the campaign.
- *A row that every side lists can stay.* An independent check showed one whose winning insert was on a contract that the other side had switched off. The labels prove that, if the key picks out one row of each table.
- *Always ask for counts.* A phone that holds the counts too then got them a round trip before the higher cap, and its ad flickered. It need not ask.
- *Of two inserts in a held table, compare their presence dots.* Compare those of the inserts that they merge into. One history in 8,000 showed it.

We weighed two exact designs again, on paper. Carrying encrypted edits makes every phone pay for every edit in the cluster, even one that holds twenty rows. Labelling each row with a hash of its key, in place of its origin,
adds about 360 KB to an install, and lets a phone test whether any key exists.

## Cost

At Pinecrest's size, after 500 edits on each side, in a test build on a busy machine:

| | First overlay | Second |
|---|---|---|
| The sync that crosses, against 6.5 MB for an install | 181 KB, 235 ms | 181 KB, 250 ms |
| Each later sync, until the sides meet | One request, 110 ms | Two requests, 140 ms |
| The overlay on disk | 21 KB | 78 KB |
| An ordinary return | 1,737,551 bytes | 1,749,077 |

The first version of the second took 480 ms for each later sync, as it tested every derivation against every side. Now it first finds the dots on which the sides differ.

## What the holder of a view cannot know

It is told no key, value or count of a row that the view leaves out. So it cannot tell these pairs of histories apart. Each lasts until the sides meet. A phone that holds the tables has none of them, at [the price that we measured](view-or-inputs.md).

| One history | The other | The phone |
|---|---|---|
| A inserts a new campaign | C also inserts that key, on an inactive contract, and wins | Lists it. Otherwise no new row could cross |
| A deletes contract 1. C moves a campaign to it | A has also inserted contract 1 again | Lists it if every side does, and otherwise drops it |
| A has removed a campaign. B deletes contract 1, and C moves the campaign to it | A has never listed it, and B has also inserted contract 1 again | Drops it |
| A activates a contract | C has also counted one of its campaigns to the cap, and has never derived that row | Lists it |
| The phone left A with a campaign at its cap of 10, and C raises that to 20 | A had counted 25 | Lists it, until some edge tells it that count |

Two tests play the second and third pairs, and show that the phone is sent the same bytes. A row that only the writes of two sides together remove leaves if the labels show that it fails a condition, and otherwise stays. And if the sides run SQL files in which the view differs, their rows cannot be compared. The phone then keeps its list, and is told that it is not current.

The first overlay settled the second pair the other way, and so ran ads of deleted contracts. The histories count the first three pairs apart, under `hidden`. With conflicts allowed, on three contracts and seven campaigns, they were 159 rows kept, 13 listed again and 2 lost in 54,000 crossings.
