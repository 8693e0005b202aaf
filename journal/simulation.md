# The simulator, and what it found

`driftwood-lab sim` runs the shipped `Edge` and `Device` on a virtual clock, network and disk. Only the
shells are its own: sockets, SQLite and the witness are checked on real processes instead.

## Choices

**Each seed draws its own few faults.** It also draws tiny logs, pieces and fan-outs, so that checkpoints,
parcels and deep trees turn up in a history of twenty seconds and nine edges.

**A total says which writes it counts.** An equal sum can hide a loss behind a double count. So each write to
`probes` adds a power of four of its own: a digit of 2 is a double count, on any replica, at the step where
it happens; a missing digit at the end is a loss.

**A write is excused only when the disks show that its copies were destroyed.** [excuses.md](excuses.md) has the rules,
and what they replaced. Up to two of a ledger's three disks are old or empty at once, which is one more than the starting
design's model tried.

**What an edge says is checked as it says it.** At first only the end of a history was judged. Now "safe" is
compared with the disks, "caught up" with what the reachable edges had, and, in histories without faults
(`--calm`), each sync with its own batch and all that is 5 s old. No edge can know that a disk has just been
wiped, so a destroyed disk that held the write still counts as a copy.

## Bugs

**A keeper called itself whole too early.** Found while writing down when the simulator may take the next
disk. A wiped keeper stopped waiting once it covered its mates' *folded* state. But a batch that it had
folded before the wipe could still be unfolded at both mates, and on its way. Three wipes, each after the
last "recovery", would lose it. It now also waits for what its mates have counted.

**A read token could be honoured by an edge that had lost what it showed.** Found the same way. A token that
names an edge now names its lineage too, and is refused if that has changed and the totals differ.

**An edge's count went backward after a restart** (seeds 364, 433). A phone was cloned with its witness, so
two batches had different updates under the same stamps. The keeper counted the one that came first. After a
restart it counted its batches again in the order of their names, and took the other. A hostile phone could
have done that on purpose. Each batch now records where its writer's mark stood when it was counted, and both
recounting and folding follow that.

**A wiped keeper could still call itself whole too early.** Found while writing down the model's invariant;
the model shows it in nine steps. B acknowledges a batch to A and is wiped. C answers the new B before it has
the batch. A, which has not heard of the wipe, folds it, and is wiped too. B now covers both mates, and lacks
the batch. It takes two bad disks at once, and a third to lose anything. Now an answer from a mate that is in
doubt itself has the other mate asked once more.

**A ledger that lost all three disks started again from nothing, silently.** Found by reading. Its published
totals then swallowed new updates, and its old writers' batches waited behind a gap; both were called safe. An
empty book that is short of its published totals now folds nothing, calls nothing safe, and shows as
`destroyed`. A phone no longer believes "safe" from a keeper that lacks what was folded, which is the only
guard in a cluster of one ledger. The first version failed 17 of 12,000 histories. The five that we read (seeds
1343, 1797, 1899, 2307, 2335) had a forked phone, which at the first start left a keeper short of a mate's total
for good. So an empty book publishes nothing until its edge has caught up. That showed counts before they were on
disk (seed 489), until the change of state was checkpointed.

It has limits. Nothing seals the ledger yet. "Safe" is still said until the keepers have heard the totals and
each other. It ends if new updates overtake the old totals on every key. Three *old* disks are not detected.

**A sync with batches for two ledgers reflected only one** (calm seed 1317). Each keeper answered the carrier with
its root totals, and two roots merge by max. Keepers now answer for the subtree that the carrier sees them in.

## Where the first checks asked for more than can be had

**A batch behind a destroyed one waits for good** (seeds 688, 849, 894). If the only copies of a writer's
batch are destroyed, its later batches cannot be counted: a mark has no holes. None of them can have been
confirmed as safe unless two disks were lost. The check allowed stuck batches after a lost disk and a restored
phone. It now allows only batches that a keeper reports as early, and only after a lost disk. An edge's status
shows them.

**A safe edit whose two disks are both lost stays on the phones that got it** (seeds 1103, 1262, 1319, 1713,
2498). It takes two edges cut off from the rest, and both their disks. We considered having a phone drop edits
that no edge has shown it for an hour. But then an hour's partition would make reads go backward, which is the
likelier harm. The check then excused a phone's views if an edit that was on two disks was really gone. Now the phone
resets, and [nothing is excused](excuses.md#phones).

**Those two disks need not hold it at the same time** (seed 2024137; 1 of 60,000). Edge 0 sent an insert and was wiped at 8,657 ms.
The insert reached edge 3 at 8,936 ms, which rightly took it for safe and gave it to a phone. Edge 3 was wiped 9 s later, and in that
history's slow and lossy network nobody had fetched it. The check counted only edits that were on two disks at once. It now counts
those that two edges have held. It still takes two lost disks, and an edit that no edge has any more.

**A ledger can be destroyed before all its keepers have started** (seed 10921; 4 of 24,000). A keeper that has
never caught up looks just like a wiped one. If a published batch dies with two other disks meanwhile, the ledger
says that it is destroyed. The verdict excuses that ledger's batches from folding, and notes it as `unfounded_ledgers_lost`.
