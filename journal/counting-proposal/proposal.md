# Counting, redesigned

**This is the proposal as first written. [objections.md](objections.md) breaks parts of it. Rules 4, 5 and 6 were not built.**

Merging by max is harmless if every write under a total will be counted in the end. Most open bugs publish a total
whose write is then destroyed, displaced by another body, or stuck behind a gap. These rules close those three ways.
A *ledger* is a shard, a *keeper* one of its three replicas, a *book* its compacted state, and to *fold* is to compact.

**Guarantee.** With at most two disks lost between repairs, counts are exact and nothing is hidden, even with forks.
Beyond that, nothing doubles, no edge goes backward, edges agree, and a new generation is exact again.

## Rules

1. **Number writes, not updates, and count in any order.** A stamp is (ledger, writer, write number). Batches and phones'
   pages end between writes. A writer's mark is a set of ranges, nearly always one. Each extra range is priced as a new writer.
2. **Count every body that a keeper has admitted.** From outside, a keeper admits only the first body under a stamp. From a
   mate it takes any. Batch ids include a BLAKE3 hash of the body, and an answer lists the other batches over those stamps.
   A stamp folds when all three keepers hold the same bodies. No further body can then be admitted.
   - A keeper that has lost its disk first hears its quorum (every edge, if a member lost its disk too). It takes back
     their copies, except under folded stamps, and everyone ignores its ended run.
   - If no keeper's disk is vouched for, the book of the latest generation that lacks least wins, then the one that has folded most.
3. **A total leaves an edge only when each write under it is on three disks, or on the receiver's,** who is then bound
   likewise. Any edge can be the third (hinted handoff). A disk whose seat has since had a later lineage forgets its totals.
   Two keepers fold alone (the pact) only beyond 256 MB of backlog; the third then counts as a lost disk.
4. **Only keepers count phones' batches. An edge shows its own HTTP add as a phone does:** it raises its root total by the amount.
   A prepared stamp carries the last root total that rested on three disks, and its commit raises the root to that plus
   the amount. None of this depends on the layout.
5. **A seal starts a new generation of every counter.** The generation is a max-register in the charter, and part of the cell that a write
   names. Reads add up the generations. The ledger keeps its number, and restarts from a **cold copy** of its book, which a fourth edge
   refreshes through ordinary adoption. Its unfolded writes of older generations are counted, and all reported in doubt.
6. **Deferred removes, for tables.** An insert or delete carries its key and causal context. It kills that key's rows in that context,
   now or on arrival, and is kept until the context is covered.

"Safe" stays two disks, and phones are still sent safe counts.

## True impossibilities

- **A. Late forks.** A book with fewer bits than it has writes maps two histories to one state. Let them differ under stamp *s*: one counted *x*,
  the other *y*. Now *x* arrives: a duplicate in one, new in the other. Hash chains do not help, since a restored phone knows no later hash.
  So a late twin is dropped, whole, and a carrier cannot safely show a phone's batch. A pact exposes the keeper that it leaves out in the same way.
- **B. Totals that outlive all marks.** In one history phone P's add of 5 was published; in the other, Q's. All marks are destroyed, and
  P sends its add. Adding doubles in the first; not adding hides in the second. We take the max, which masks at most what was lost.
  Two surviving books that overlap only in part cannot be merged for the same reason.
- **C. Bounded relays.** Two histories whose edits differ only beyond what a phone carries look alike to the new edge, and need different lists.

## Every known issue

| Issue | Outcome |
|---|---|
| Clone's write counts in part | 1, 2. A late twin is dropped whole (A) |
| Write across a damaged page | 1, for new pages |
| Seal omits an add behind a destroyed one | 1 |
| Seal of over 16,384 writers | 5; B for what the cold copy lacks |
| Damaged storage version | Own fix: try decoding under each version, and salvage the outbox |
| Replaced machine's writes | Own fix: let it hand over as a plain carrier |
| Older row comes back | 6 |
| Lost total hides adds | 3. With three lost disks, 5 and B |
| Carrier's lost sum | 3, 4 |
| Add unseen during a move or seal | 4, 5. A joining keeper is a carrier |
| Stamp from before a layout change | 4 |
| No voucher, or a hostile one | 1 |
| Write-only tally keeps lost adds | Own fix: define `value` as what this phone wrote |
| Large ledger's doubts inexact | 5: no list of updates |
| Doubts omit what an old disk hides | 5: the ledger's whole old generation is in doubt |
| Phone crosses a partition | C |
| Edits and adds apart | Own fix: copy a mixed write as one record. Visibility stays apart: possible to fix, but every report would wait for edits |
| Two bodies, then a lost disk | 2, 3 |
| One body at a carrier | 4 |

## What users lose

- A side of a partition with no keeper of a ledger stops counting its phones until it heals. A phone still stops at a cap that it reaches itself.
  With a keeper in each zone, a zone split loses nothing.
- `ledger doubts` gives only a shortfall for each key. Phones hear "in doubt" of some writes that did count.
- A phone's write must fit one batch, or is refused when written.

## Options rejected

| Option | Why |
|---|---|
| A local overlay, never gossiped | Rule 3 is as strong, with one tree. A two-edge side would stop sharing counts |
| Publish only agreed cuts, or pick a winning body first | One silent keeper freezes a ledger, or a cut-off keeper cannot count |
| Branching hash chains | A |
| Re-keyed tree nodes | Rule 4 makes them needless |
| Full causal delivery | One lost edit would block later ones for good |
| A sequencer for each ledger | Not better. A minority side shares no counts, and a three-zone split stops all sharing. Two returns in three take another hop. It still needs rules 3 to 5, and its cut-off overlay meets A |

## What goes

About 2,450 lines in whole files under `crates/protocol/src`, and an estimated 900 in their callers. About 1,300 are new.

| Rule | Files | Lines |
|---|---|---|
| 1 | `ledger/{gaps,claimed_gaps,stranded}`, `voucher` | 512 |
| 2, 4 | `ledger/{comparison,carried,shortfall}`, `tree/carried` | 778 |
| 3 | `ledger/excesses` | 404 |
| 5 | `ledger/{sealing,summary}` | 636 |
| 6 | `edits/removals` | 117 |

`withheld` shrinks. `pact`, `reserve`, `past`, `surplus` and `roll_call` (for phones' resets) stay.

## Migration (storage 7, protocol 6)

Every old update is a write of its own, in generation 0, so phones' pages and old stamps stand. Mark *n* becomes range 1..*n*.
Gap notes stay, read-only. Early and stranded batches become pending; fillers become empty ranges. Vouchers and carriers' sums are dropped;
the tree keeps its totals. Adoption keeps taking the max at equal marks, for old forks.
A sealed book keeps only what it has itself counted, since summaries name writers by short hashes. Its seal's totals go into the tree, and start generation 1.

## Costs (estimated, not measured)

- **CPU:** one hash of 10 KB on each keeper, about 1% of a return.
- **Bytes:** 16 for each batch id between edges, and none for a write of one add. Cold copies use the summaries' 10 KB/s, add a fourth set of marks,
  and lag about two minutes in a storm. An edit's context is up to 3 KB. A generation takes about 6 MB an edge, for good.
- **Cap lag:** about one more round trip. A dead keeper's backlog sits on three disks.

## Order of landing

0. One person fixes the formats and the migration first.
1. In parallel: rule 3; rule 4 (delete `carried`, `shortfall`); rule 1 (delete gaps and vouchers); rule 6; the own fixes.
2. After rule 1: rule 2 (delete `comparison`).
3. After rules 2 to 4: delete `excesses`, and the simulator's excuses for two lost disks.
4. Last, rule 5. If time runs out, today's seal must learn ranges instead.

## Risks

- **Roamers' waits.** Their answers carry totals, and now wait for the slower mate. So that mates' batches add no wait, keep each out of the tree
  until its first keeper reports three copies. Benchmark this step alone.
- **Recovery is the least tested part.** A fork whose only copies are outside the quorum can still mask its own amount.
- After three lost disks, a total in a parent node can mask other ledgers' old-generation writes, unreported.
- Generations touch the hot path.
- Over 100 files mention deleted mechanisms.

## The model

`model.rs` has five edges, three ledgers and three phones. `results.txt` has all figures.

- Up to two lost disks: no failure in 300,000 random histories, or in all 2,765,522 states within seven steps of one fork.
- Up to three, in 100,000: nothing doubled; 30,328 ended masked (B). In 79, a folded write's last copy was discarded, with a rival book or on a dead keeper's late word.
- Failures in 10,000 with one rule off, at two lost disks: whole writes 8,389; ranges 1,643; first body 3,494; mates' bodies 9,413; fold at three 8,702; asking stand-ins 99;
  ended runs 16; three disks 97; superseded disks 5; silent carriers 1,184; own adds 9,814; stable priors 34. At three: generations 3,679. Cold copies only reduce masking.

**Left out:** rule 6, pacts, batches and range encoding, deltas, phones' reads and receipts, timing, and a tree that gets taller.
Recovery is one step that every edge answers, and layouts and generations reach all edges at once.
