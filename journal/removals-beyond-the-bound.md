# Removals that reach a phone beyond the bound

**Overturns** two leftovers of [crossing-a-partition](crossing-a-partition.md).

**Its guesses were taken out again:** see [the last section](#only-certain-removals). **The whole fix at its end is now built:** see [carrying-the-basis](carrying-the-basis.md).

## The problem

A phone is current only at an edge that has every edit which it has shown, and it carries 256 KB of them. At any other edge it kept its whole list, with ads that the edge had deleted or capped.
We had called that a limit. An independent check found that our proof showed only that the phone cannot be *current*. The same happened at an edge that lacked only a SQL file.

## Files

An edge now gives its files to carry whether or not it has edits to give, and asks for them whenever a request's version is above its own. It does not tell such a phone that its files are settled.

That alone left the bug wherever the phone lacks the sealed file: a reply that is cut after its head has the version and not the file, a file may exceed 256 KB, and a key may have been dropped.
So an edge that still lacks the edition answers with pieces of its own edition, of which the phone takes the removals and counts as below.

At first that was one piece, and what did not fit never arrived: with tiny pieces, a phone kept all 40 removed or capped rows of 60. One piece of any size would have been simpler, but might never cross a poor link.
So the phone pages, with a request that it keeps in memory, apart from its download. Were it the download's own, an edge that got the file meanwhile would go on from the middle. Each sync begins at the first page, which has the new removals.

## Options for removals

All were weighed on paper, against the table in the earlier entry and the scene in `crossing.rs`, where one side raises a cap and the other renews the contract.

| Option | Why not |
|---|---|
| Merge the edge's state | Its rows may be older. One side switches a contract off and wins, the other writes "on", and the ad comes back. |
| Merge only its removed dots | Every edit kills a dot, so a renewed contract empties the list. A dead winner also uncovers the row that it had shadowed. |
| Merge the removed dots on which no row that should stay rests | One dead dot can be under a row that stays and under one that must go. |
| Show only rows that the edge lists too | It drops all that the phone's own side has added, which is going back. |
| Drop a dead derivation unless the edge has another with its key | A cap that is lowered to its count leaves a derivation with that key. |
| **Drop it unless the edge has another that is *alike*** | Chosen |

## The design

The edge answers as it would any cursor. The phone stages the download, finds that it cannot apply it, and *withdraws* derivations in place of that. It takes no row, so nothing older can show.

- **A derivation is overtaken** if the edge knows one of its dots to be dead or shadowed. So is one with a dot that the edge lacks, if the edge has updated a cell of one of its rows that the view reads.
  That is the concurrent update: the edge cannot know that its write beats one that it has not seen, so the phone assumes it. The edge names those rows by their presence dots, which the phone has anyway.
- **It stays if the edge sent a new one that is alike:** the same key, the same values in the columns that conditions above the cut read, and the same limits reached. Each new one excuses one old one, so counts of rows fall.
- **A second derivation** of the row, which the edge cannot know, is not overtaken, so the row stays.
- **The edge's edits then count as shown.** So no edge that lacks the removal can give the row back, and if the removal is lost with its disks, the usual check resets the phone.
- **Withdrawing is not for good.** The stored pieces are untouched, and a record names the derivations to leave out. Before the next download is applied they are put back, and its removed dots decide.
  An edge never sends a derivation twice, so one that had only been shadowed, or had won its contest, would otherwise be lost.

This is not the overlay again. That guessed at the merge, added rows, and called the result current.

## Costs

- A phone that has withdrawn a row is not current on its first side either, if it cannot carry the second side's edits there.
- It may lack a row that the merge has, until an edge has both sides. We prefer that to showing an ad that was removed. It is [a known issue](#what-is-still-wrong).
- The cursor cannot move, so each such sync fetches again the removed dots, the bounds, and the rows that are new on that side. The edge also passes over the view's tables once. No other sync pays anything.

## Found on the way

Edges used to refuse a cursor that had diverged from them, and that also kept a download from mixing rounds of two sides. The phone now sees to that itself: a round must cover the edits that earlier rounds have staged, or the download starts again.

The random histories corrected two guesses. *A shadow that the phone knows hides the edge's row too:* not if the edge lacks the winner, and the phone dropped a row that all listed (seed 91).
*A row that the edge does not list has been removed there:* it may be hidden by an old contest of inserts that the phone has seen ended. The phone rightly kept it, and our check was wrong (seed 92).

## An independent check

| Test | Verdict |
|---|---|
| `a_phone_goes_back_to_an_earlier_version…` | As strict. One branch has every old assertion, with a file that cannot be handed over. The other is new. |
| The old test of stop 7 | As strict: the same histories, equal bytes and exact lists. Only the deleted row is now expected to go. |
| `download/histories.rs` | As strict for every applied download and every partial one. An answer that cannot be applied may only take away derivations that an answering edge has removed. |
| Syncs that are not current, in `crossing.rs` | **Weaker.** An exact comparison had become two bounds, and the lower held only for rows that the edge had renewed. Nothing there required an untouched row to stay, or a count to arrive, or an aggregate to have the right value. The first two are now required. So are exact rows for the derivations that are left, under each key for which the edge derives the same. |
| The next current sync, there | **Weaker.** It took whatever its edge then had as the truth. It now requires that every such edit came from an edge which the phone has visited. |
| The new check's excuse for an ended contest of inserts | Sound. The merge does not hide the row for that contest either. |
| Its excuse for a derivation with no dead dot | Needed for a second derivation, but it also excuses a lost contest of inserts, and an update that beats a concurrent one. The first is a known issue. A directed test guards the second. |
| Its lower bound only for renewed rows | Sound, and enough beside the new rule for untouched rows. |

Of ten planted bugs, one survived. No test needed the rule for a concurrent update, since in the shared scene the second side also renews the contract, which overtakes every row.
Nor did the random histories miss the rule that starts a download again between diverged rounds. Each now has a test of its own, and all 15 planted bugs are caught.

**The proof of a new limit did not hold.** We had written that no design lets an insert which beats a concurrent one reach the phone: two histories leave it the same bytes, and it cannot carry the key of every inserted row.
The bytes are the same only in this design. And the phone needs only the keys of the rows that its own list rests on. It holds a dot for each of those already, and an encrypted key and rank beside each dot would grow with the list, not with the edits.
So that is a cost, and has left stop 7. The older proof there, that such a phone cannot be current, holds: its campaign is in no list, so nothing bounds how many there are.

## What is still wrong

None of these has a proof, so each is [a known issue](../docs/known-issues.md), with a test in `crossing/known_issues.rs`.

| Fault | What a fix needs |
|---|---|
| It keeps a row whose insert has lost to the edge's | The key and rank of each supporting row, as above. Every download would pay for that, or at least each during a partition. |
| It keeps a row that only the edge's SQL leaves out | The same keys. Two editions may have other carriers and supports, so their derivations cannot be compared. |
| It keeps a row that the edge has counted up to the phone's cap. The stricter check found it (seed 181), and now leaves out such keys. | Exact counts for the phone's keys. An edge rounds a count down to a quarter of its *own* cap, and sends none for a row that it does not derive. |
| It drops a row for an update that loses | The rank of each supporting write. This does break "reads never go backward": the row leaves for a write that is lower than one already shown, and returns with no write at all. |
| It drops every edited row of another edition | A comparison of editions, as above. |
| It is current on neither side | To apply the first side's downloads under the withdrawals. But that side may edit a withdrawn row, whose new derivation has another digest, so withdrawals would have to name keys. |

## Only certain removals

Two of those faults were new, and broke a promise that the old behaviour kept. The brief lets a removal lag, and never lets a read go backward. So both guesses are gone.

| Option | |
|---|---|
| Take the whole design out | Never backward, but no deleted or capped ad leaves such a phone. |
| Keep a row only if the edge has updated it and lacks one of its dots | Delivers more deletes. But an insert that loses to the phone's, beside any other edit of a joined row, still drops it. |
| **Withdraw only derivations whose every dot the edge has, and none of another edition** | Chosen. The edge's writes are then later than the phone's, not concurrent. The list of updated rows, and the pass over the tables that made it, are deleted. |

The cost is that a row which both sides have touched stays until they meet, as every row did before. The random checks excuse exactly those, and now forbid dropping one.
Tests of the deleted guesses became tests of the known issue, or their opposite. The test of many pieces now caps the rows that it deleted.

A whole fix, not built: the phone carries, encrypted, the unsettled table rows that its list rests on, which grow with the list and not with the edits.
An edge joins them with its tables in a scratch replica, and says which of the phone's rows that leaves out, by exact counts. While an edge is silent, that can double a download.
