# Two promises about counts were withdrawn, with their mechanisms

**The problem.** After a split, 200 edges on five cores stalled, and 1,000 finished 1,167 of 4,108 syncs. At the healing, a keeper heard a total before its writes, and began a roll call of every edge.
Each answer took 82 ms to find its *shares*, links lapsed, and the questions were repeated. Both mechanisms served promises of our own:

1. A side of a split counts on from all that it has shown. For that, each total travelled with its parts (shares), and an edge measured whether a stamp's bound might hide adds (margins).
2. No update is called safe under a total that has outlived its writes. For that, keepers held updates back, marked each copy of a batch as late or not, summed evidence up the tree (contests), and searched.

Three rounds of fixes had only moved their bugs. The second also put writes in doubt after *two* lost disks, which the guarantee forbids.

**Why neither can be kept.** An edge that hears 5 from two keepers cannot tell one add from two, unless totals name their writes: 1.6 GB on each edge, for 40M phones.
An independent check found that sound within one ledger. Across ledgers it is a choice of cost.

| Option | Result |
|---|---|
| A smaller quota of shares, and a search that waits 12 rounds | 200 edges passed twice. It widens a known issue, and a test of "safe" fails. |
| A column for each ledger, in place of sums | Six times the gossip and memory at 300 edges. It cures at most 5 of 16 cases, and the roll calls stay. |
| Not current, and not safe, while any edge is silent | One dead edge withholds both everywhere. |
| **Withdraw both, and keep one slow check** | Chosen. [The promises](../docs/promises.md#the-guarantee-for-counts) have the new bounds. |

The check also mended the wording. It defined a *side* and *published*, added what a ledger beyond the side had counted long before, and saw that `status` cannot know how much was lost once adds have passed the total.

## The check that is left

`ledger/loss/shortfalls.rs` must find a lost total for `status`, and have devices that added to it check their numbers. It must do nothing for an early one.

| To tell them apart | Why not, or why |
|---|---|
| A roll call whenever a keeper is short | That was the stall. |
| A timer alone | A slow healing would begin epochs, whose checks begin roll calls. |
| A roll call after each lost disk | One wipe would cost every edge. |
| **Short for seven rounds, with no edge silent, and the edge current; then a roll call** | A current edge has all that any keeper counted 5 s ago. So an early total is gone by then, however slow the healing. |

New adds can pass a lost total before any review sees it, and a phone is then above the edges with no trace at any keeper. But some keeper of a lost write has lost its disk.
So a keeper that has recovered begins one epoch at its first review with no edge silent, and only if a disk has been lost since its last. Before, it began one after every recovery, even from a pact, and whenever any shortfall shrank. One of those had started a roll call at a healing.

**What that missed.** Three kinds of lost total reached the keepers after those reviews, or never. In each, a script left a phone at 12 or 15, and the edges at 7 or 10, for good.

| The total | Fix |
|---|---|
| Survived only in a stamp, and joined the tree from an overlay | A bound joins the tree only after a roll call, and then as a lost total. Until then no device is sent it, so adds may pass it freely. It goes only into the edge's own nodes, under which the edge can see the counts pass it. |
| Came back with a retired edge | Its receiver does as after a recovery. |
| Stayed at one watcher. Totals travel toward a keeper only when all is quiet, and under load that is never. This was not known. | Once three disks have ever been lost, a keeper's first review after its recovery has a roll call. |

A keeper used to begin an epoch after any roll call, if a disk had ever been lost, since new adds might have passed the total meanwhile. With those three ways closed it need not, and an early total begins none.

The third fix costs three paced calls for each lost disk from the third on. A count of the losses since the last review would spare most of them, but a wiped keeper has forgotten its last review.

Wrong guesses: that a roll call could spread the bound to the keepers. It did, and for seconds every edge's pages agreed on a number that no list had. Calls now leave overlays alone, but for those of edges that keep no ledger.
And that an epoch at the moment of the merge would do. The phone's add may come after it.

An edge no longer turns to another ledger under a lost total. Its overlay shows an add over HTTP on top of that total anyway.

## Upgrading

The wire keeps the old fields, which are sent empty. A keeper of `c662031f` holds updates back until its mates have vouched for a total, so an upgraded mate vouches for any. The migration keeps the totals that were found lost, and drops the rest: held-back updates were always in the books.

## What the deletion uncovered

Held-back updates had also hidden another fault. A wiped keeper that was still being sent its seal's summary put updates in doubt which that summary has. It now leaves the answer to a mate.
Three scripts of seals, one of an uneven split, and `phone-is-current-without-its-own-batch` had asserted the withdrawn promises, and are judged by the new bounds.

## The independent checks of the new judges

Two checks read the tests, and ran nothing. Both found that the cases' judge of a side retried until a page was right, and never looked for a fall. It now judges every page. They named more judges that were weaker than they could be:

- `sim/src/sides.rs` is off for good after any lost disk or change of layout. `sources.rs` now demands the sum there, and in a split of a tall tree. No planted bug is caught only by those.
- `sim/src/verdict.rs` exempted a whole phone that had added under a lost total. It now allows only those adds.
- `early_totals.rs` exempted the carrier from not waiting, and `sums.rs` allowed the time of holding back, and ranges. Only its random histories still have a range.
- `early-total-is-sought-at-once` survived when it was first played, and has a new script. The sweeps have not been run.

They also found two things in the product or its promise:

- The promise owes no sum over ledgers where links form no side, or a disk is lost during the split. The check of the wording showed that a tree cannot give the first. The second is not proved.
- `status` reports what is still hidden, and not all that was lost.
