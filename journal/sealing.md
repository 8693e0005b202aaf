# Sealing a ledger, and restoring a cluster

**Overturned in part:** writes now [count in any order](whole-writes.md), so gaps are neither claimed nor filled.

**Confirms** rule 9 of the starting design's tallies, and adds what it left out: where the totals live, and what becomes of the phones. The counts of
histories are ours.

## Where the published totals live

The starting design says that they survive on other edges. They do, but in the tree they are not safe for good.

- A ledger with no sibling is held by its keepers alone. Others hold only its parent. Give that parent a second child, as sealing does, and the old total
  stands above the sum of the children, and hides the new ledger's counts.
- If the same three edges are lost again, nobody has the first leaf at all.

So the seal carries the totals, in the charter, which every edge has. That costs each edge about three bytes a key for each sealed ledger, by estimate.

One gap is left. A keeper's last report may have reached a distant edge, as part of a parent, and not its own siblings. The parent then stands above
its children by under a second of that ledger's counts, until later counts pass it. The leaf cannot be raised by the difference: the siblings' totals
are lower bounds, so that could count something twice.

## The record of what is in doubt

At first a sealed ledger counted nothing, as described here. [It now counts most of what it is handed](counting-after-a-seal.md).

1. **Keep every batch that is handed over,** and add them up on demand. Exact, but in a storm that is gigabytes, for good.
2. **A second kind of ledger,** with ranges in place of marks. It needs its own copying and recovery.
3. **The same book, emptied, which publishes nothing.** Chosen. It already counts each stamp once, keeps three copies, and releases phones.

A phone's sequence does not start at 0 in an emptied book. So the phone says where the lost disks had folded it, and a keeper fills the gap with a
batch that holds nothing. The phone fixes that place when it first hears of the seal. If it gave its *current* folded mark, it would later tell a wiped
keeper to skip what had been recorded.

Our first filler began at 0, and any edge could make one. That is wrong for a keeper that is recovering: it would jump past updates that it was about to
get. Now only a whole keeper makes one, from its own mark.

A phone learns of seals from every reply, not from a receipt. One with nothing to hand over gets no receipt, and would have written into doubt again.

We do not stamp anything anew, though most of what is in doubt was never sent. A restored phone cannot know what its original sent.

## When to refuse

Silence proves nothing, so the command wants an edge in each of the three seats, each saying that it has nothing. A disk can still turn up later. Seals
are part of the charter's era, so such an edge tells its mates nothing until it has the seal. It then publishes what it had counted, and empties its book.

## Restoring

**One ledger.** Its published totals are above the backup. Carrying on would hide later counts. Adding the difference would double what phones send again.
So it is sealed.

**The whole cluster.** Nothing above the backup survives, so the marks say exactly what is counted, and phones' updates need not be in doubt. Three
things had to change.

- Snapshots are of different moments, so one edge's totals for a ledger can be above that ledger's own snapshot. A restore drops all that was heard.
- A phone has let go of what was folded after the backup. It reports that gap as it does after a seal.
- A phone's views hold lost edits, and its counts are too high. It drops both. It keeps its numbers for sets, on which its next write builds.

A number in the charter tells phones of the restore. We first meant to take a snapshot of every edge. One keeper of each ledger is a third of that, and a
copy of a mate's disk is an old disk like any other.

## A loss that nobody has heard of

An independent check cut a ledger's keepers off, let them fold a phone's update, and then lost all three disks. No other edge had heard the total, so the
ledger looked whole, and nobody had a reason to seal it. The phone had let go of the update, and all that it wrote afterwards waited behind the gap for good.

Only the phone knows. So each upload now says whether all before it was folded, and a keeper that lacks some of that takes it as a *claim* of a gap.
We weighed three answers, and built the last.

1. **Stamp the later updates anew.** A copy of the folder may deliver them under the old stamps too.
2. **Fill the gap at once, as after a seal,** if the keeper is whole. But a keeper that was left out of a pact thinks itself whole. It would skip what its
   mates had folded, and then see no reason to adopt their state. And an edge that was cut off may still carry some of the lost updates.
3. **Fill it after a [roll call](resets.md),** once both mates say that they lack exactly the same run. The call brings every carried batch to a keeper. The
   filler ends at the first batch that is held, so a gap with an island in it takes two.

So it waits for every edge, as a reset does, and `status` names a silent one. A ledger that is short of its published totals fills nothing: they would
hide the later counts, and `status` already advises a seal. A false claim needs a batch behind a gap, which is paced, and moves only its own writer's mark.

A backup of the phone may bring the skipped updates later. They stay lost, and it [is told so](safe-or-in-doubt.md). If it brings them between a mate's answer and the filler,
they count once, at only some keepers, like a clone's.

The same history showed that `Status::safe` added up all of a phone's writers, so a later writer's safe update vouched for an earlier one that was stuck.
It now stops at the first write that is only saved.

## How it is checked

`driftwood-lab sim --seals` destroys a ledger under traffic, seals it amid faults, and half the time brings an old disk back. Each update that a phone is told is
in doubt must be in each keeper's report, once. Then every edge is wiped in turn. Where the loss came in a quiet moment, later counts must add up exactly.
`--restores` takes snapshots up to 2 s apart under traffic. 2,000 of those had no failure, before the fixes below. Since the fixes, only the fixed seeds of both mixes have been run.

The first 2,000 histories with a seal found one bug, twice (seeds 1452 and 1530). The edge that made the seal got its old disk back before the seal had spread. The
ledger lived again for a moment, and released a phone that had already been told of the seal. Its updates were counted, but not reported. Now only an edge that has
the seal can release such a phone.

No history copies a phone across a whole restore. A copy may hold updates that its original has reported as lost. They then count at most once, and perhaps at only some keepers.

A reviewer and the audit then found five more faults, which these histories do not reach. Each now has a test, but the second.

- A backup could copy a keeper that had been left behind without knowing it. It now takes only keepers that can fold.
- A batch that one snapshot only carried could race with the filler of the same gap. Each ledger now comes whole from one snapshot, with nothing else.
- One edge from before a restore could raise the totals again. It now stops.
- A phone could be told "safe" before any keeper had filled its gap.
- A restore went back to the backup's layout, and phones of newer ledgers were stuck for good. It now keeps the layout.

We planted a bug that makes a sealed book publish its doubts, and no check caught it. None can: totals merge by max, and the doubts are a lower bound too, so
nothing is doubled. We dropped that mutant. Another, for pacts, did not compile as first written, and became `any-mate-vouches`.

## Two stops that stay

**A new cluster.** A keeper that has never caught up looks like a wiped one, so two lost disks can end a ledger. A mark on a newborn disk would not help: a
backup of it would say the same. Publishing nothing until all three have met would stop a cluster that starts with one edge missing. So it stays, but it
now ends in a seal and not in a dead ledger.

**A kill in mid-commit, with two restored backups** ([witness.md](witness.md)). Writing the witness *before* the commit would close it. But then a kill between the
two leaves a disk that is not vouched for, though nothing is wrong with it. That costs a phone a mark for good, and a cut-off edge its reads. We judged an
ordinary kill to matter more than a kill, two backups around it and two restores. Stamping the loser anew is no way out: keepers may have counted different sides.

## A mark for each prepared write

**Overturned** by [only-keepers-count](only-keepers-count.md#a-cut-off-edges-backlog): prepared writes now share a writer.

A prepared increment takes a writer of its own, because a stamp that is never committed would block all after it. Its mark cannot expire, since a stamp may be
committed at any time. Ranges of used numbers would be smaller, but each abandoned stamp splits one, so they are no bound. We left it, and
[docs/scale.md](figures/scale.md#bytes-for-each-phone) gives the cost.
