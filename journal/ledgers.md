# Ledgers: one conversation, and evidence that a keeper gathers itself

**Confirms** rules 1 to 6 of the starting design's tallies, and fills in what its model left out: there,
mates exchange whole states, and here they cannot. The counts of failed histories in this entry are the
starting design's. Ours are in [simulation.md](simulation.md).

## The problem

Four million writers, each update counted once, while replies are lost, phones roam and are restored, and
disks are lost one after another. The starting design gives the state (a mark for each writer, a total for
each key) and two traps: dropping a batch at two copies (573 of 10,000 histories lost data), and trusting
an acknowledgement that was overtaken by its sender's wipe (56).

## How a keeper learns that it may fold

1. **The first keeper tells the others.** Fewest messages. Rejected on paper: A answers a wiped B's request
   for its folded state, then folds a batch on C's word, which rests on B's acknowledgement from before the
   wipe. B now has neither the batch nor the total.
2. **An ordered log for each link, with cumulative acknowledgements.** Compact, but a backlog for a mate
   that was down stands in front of the batches that clients are waiting for, and carriers need something else.
3. **Each holder asks about each batch.** "I hold this. Do you?" Chosen. The first keeper sends the batch
   itself. The other two ask with its 25-byte name, a moment later, many to a message. Retries are names too,
   so a slow mate is not buried. A carrier and a stand-in have the very same conversation.

An answer counts toward folding only if it echoes the current *session*: a number that the asker renews
whenever it sees a new run of the peer. A first draft only compared the peer's run. But runs are random,
not ordered, so a late answer from the old run looked like yet another new run, and counted.

## How a wiped keeper gets the folded part back

Totals of two different sets of updates cannot be merged, so rule 6 adopts a mate's state only if it covers
ours. Sending the mate's *applied* state would hand over totals whose batches the adopter does not hold, and
could never pass on to the third keeper. Sending all unfolded batches along makes the message unbounded. So
only the *folded* state is sent, and batches come as they always do. If the asker has folded something that
the mate has not yet, it names those writers, and the mate advances a copy that far. Marks are compared in
1,024 buckets, so a keeper that only lost power is sent a few of them.

Keeping folded totals apart costs a second pass over each batch (since cut down: [counting.md](counting.md)). The alternative, subtracting the unfolded
batches on demand, needs two marks on disk for each phone.

## Totals never leave before their batches

This is not in the starting design. Totals merge by max. Suppose a keeper counts a batch, reports the total,
and loses its disk before a mate has the batch, and the client never comes back. The reported total now
stands above the ledger, and the next updates of that key do not move it, though each was told "safe".
So every message with totals waits until the batches under it are on a second disk. If no mate answers, any
other edge stands in. It costs a report one round trip, and only under load.

## Safe behind a gap

A keeper once called a batch safe as soon as a mate had it on disk. Seed 2562 of `sim --upgrades` showed that this is too soon: the mate lacked the writer's batch
before it, whose second copy had been wiped. One more lost disk, and the later batch could never count. Now a keeper that has counted a batch waits until a mate
has counted it too. Our first fix held back the batch's totals as well, and deadlocked: a wiped mate needs an answer with totals in it to close its gap. The fixed
seeds caught that at once. A stand-in still holds only the one batch, so there it remains a case of two lost disks.

## A roaming phone's own batch

The list must reflect the phone's own batch, but a carrier's totals hear of it only a second later, through
the tree. Waiting would cost a tenth of all returns that second. Instead the keeper's answer carries its
totals for the batch's keys, which the carrier merges by max like any others.

## Forks

A running hash beside each mark shows a writer that was cloned together with its witness. Keepers still
count by sequence alone, and report the fork. Refusing the batch was the first plan, but two keepers that
had counted different sides would then refuse each other for ever, and never fold.
The hash is of what the keeper really counted, so [the fork shows in every later receipt](resets.md#what-the-simulator-found).

## Four million marks

Marks were in a B-tree in memory. They are now in 1,024 sorted arrays, at 28 bytes each: [docs/scale.md](figures/scale.md#bytes-for-each-phone) has the figures.
Filling one ledger with tiny batches, thousands a second, showed something else. The keeper that took them had 116 MB, and its mates 380 MB. A mate folds a batch only
after asking about it, and asked about 256 at a time. With 2,048, all three had about 90 MB at a similar point. The machine was busy, and the second run was slower.
