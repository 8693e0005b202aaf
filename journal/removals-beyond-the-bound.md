# Removals that reach a phone beyond the bound

**Overturns** two leftovers of [crossing-a-partition](crossing-a-partition.md).

## The problem

A phone is current only at an edge that has every edit which it has shown, and it carries 256 KB of them. At any other edge it kept its whole list, with ads that the edge had deleted or capped.
We had called that a limit. An independent check found that our proof showed only that the phone cannot be *current*. The same happened at an edge that lacked only a SQL file.

## Files

An edge now gives its files to carry whether or not it has edits to give, and asks for them whenever a request's version is above its own. It does not tell such a phone that its files are settled.

That alone left the bug wherever the phone lacks the sealed file: a reply that is cut after its head has the version and not the file, a file may exceed 256 KB, and a key may have been dropped.
So an edge that still lacks the edition answers with one piece of its own edition, of which the phone takes the removals and counts as below.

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
- It may lack a row that the merge has, until an edge has both sides. We prefer that to showing an ad that was removed. We have not shown that each such row must be missing.
- The cursor cannot move, so each such sync fetches again the removed dots, the bounds, and the rows that are new on that side. The edge also passes over the view's tables once. No other sync pays anything.

## What no design can do

An insert can beat a concurrent insert whose key the phone was never told: [stop 7](../docs/promises.md#where-the-promises-stop) has the two histories, and a test compares their bytes.
A design could give the phone those keys, sealed. But the first side may insert any number of rows, with any keys, so for any bound two such histories leave the phone with the same bytes, and differ in a key. The other side inserts that key.

## Found on the way

Edges used to refuse a cursor that had diverged from them, and that also kept a download from mixing rounds of two sides. The phone now sees to that itself: a round must cover the edits that earlier rounds have staged, or the download starts again.

The random histories corrected two guesses. *A shadow that the phone knows hides the edge's row too:* not if the edge lacks the winner, and the phone dropped a row that all listed (seed 91).
*A row that the edge does not list has been removed there:* it may be hidden by an old contest of inserts that the phone has seen ended. The phone rightly kept it, and our check was wrong (seed 92).
