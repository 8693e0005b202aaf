# What two keepers had folded hid later adds

An independent check of the edges found both on real processes: `two-lost-disks-after-a-pact-hide-adds` and `growing-pair-shows-a-total-early`. Two keepers counted 100 and lost their disks. The total survived elsewhere, and a phone's 30 more never showed.

## Cause

The barrier took every folded batch to be on three disks. A pact, or a cluster of two, folds on two. The stand-in was then told to drop the third copy.

## Options

| Design | |
|---|---|
| No pact where there is a fourth edge | With `replace-after never`, or no majority, a dead keeper fills the disks. |
| The stand-in keeps the batches until the keeper is back | The same, on the stand-in. And a side of two has no stand-in when it folds. |
| Rebuild from the summary | A summary has unfolded batches that only one keeper has counted. To adopt those as folded makes a book that a pact's may never cover. |
| **An outsider holds a copy of the folded part** | Chosen. It is no more than an old disk, and is held like a book that was given up. So it is erased, inherited and rolled back by rules that exist. |

## The model

`protocol/tests/ledger/third_copy.rs` plays every history of a pair, two outsiders and two batches, and demands that both of the pair's disks may go at any moment. It fails without any one of six rules. Three were missing from our first sketch:

- The partners' copies may be on two edges, one with only batch x and one with only y. They cannot be merged. So a carrier drops a batch only on the word of both.
- The third keeper may have folded a batch from before the pact, which a copy lacks. So the pair begins by folding all of those at once.
- It could do the same after its return. So a keeper that is behind gets no evidence.

The model leaves out messages, restarts and how the copy is found. The simulator has those. Its judge no longer counts a pact as a lost disk, and then failed 32 of 40 histories of `--absences` on the old code, and 13 of 40 of `--changes`.
It found three holes in the fix: a stamp's prior carried the bare total out (seed 14 of `--absences`), and so did a report to a partner that had just been wiped (seed 161), and a late answer whose book its asker no longer wanted (seed 386). `scripts/third_copies.rs` has the stories.

Scripts that used a pact to make a lost total now lose the copy's disk too. One of them also stops its wiped keepers' wait, or they would not fold.

## Cost

- While a book is short, each keeper sends all its marks, and [the totals that have risen](small-writes-cost-every-total.md), at most once a round and about 250 KB/s. The holder sends the marks back to each keeper, to ask whether it may erase them. We did not measure this under load.
- With an export, the holder copies the entries of the spool too, just after each copy.
- A pair folds a batch a round trip later, and its stand-in holds the batch until the next copies.
- After a start under a pact, totals wait a round trip for a copy. In a cluster of three, a keeper that returns gets no totals until it has the book.
- Two keepers that are in doubt together fold nothing until they have caught up. So does one that restarts while it catches up.

## What is left

- An edge of an earlier release holds no copy. If only such edges are in reach, all is as before.
- A sealed ledger gets no copy.
- The spool follows the copy by a round trip. If both disks go within that, the edges count a write that the export lacks.
- A late batch names the total that it is late for, and does not wait for a copy, since a keeper needs the batches before it can have the book.
- When a side of two meets a third edge, a mixed write's edits and its book travel apart, for about a round trip.

An independent check of the fix found [four more bugs](third-copy-came-too-late.md), two of which it had caused.
