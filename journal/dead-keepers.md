# A keeper that is gone for good: two fold under a pact

**Overturns** rule 5 of the starting design's tallies, in part: a batch no longer always waits for all three keepers. All figures are ours,
except where we say otherwise.

## The problem

A keeper dropped a batch only when both mates had counted it. With one gone, the other two kept every batch. In `pinecrest.toml` the busiest
edge is destroyed at the top of the storm, and its ledger takes hundreds of 10 KB batches a second. Phones move to another home after ten minutes,
but what they wrote before is stamped for the old one.

Dropping a batch at two copies is not enough. The starting design's model lost data that way in 573 of 10,000 histories. There is a second
danger. Totals of two different sets of updates cannot be merged. If A and B fold one set, and later B and C another, the ledger may never
have one state again.

## Options

We weighed these on paper, and built the last.

1. **Refuse batches.** Bounded, but nothing may be refused for want of a network, and it fills the phones instead.
2. **A stand-in third keeper.** Three copies again, with no operator. But choosing it is a change of the layout, which needs a vote, and
   a cluster of three has nobody to choose. It also copies a ledger at the worst moment. We left that to the operator.
3. **Any two may fold, once each has covered the other.** Two pairs share a keeper, so this is safe while nobody forgets. But a reboot erases
   the witness, and a keeper in doubt must hear *both* mates. One reboot in the weeks that follow would stop the folding for good.
4. **A pact.** Two keepers pledge themselves to each other, on disk. A keeper leaves a pact only once its partner knows. So a bound keeper knows
   that no other pair has folded anything, and it alone can vouch for a partner that was rebooted or wiped.

## The rules

- A keeper that is whole, and hears just one mate, says so. If that mate says the same, each pledges itself.
- It is *bound* once it has covered an answer that carries its partner's pledge. That is the conversation with which a wiped keeper recovers.
- A keeper in doubt that covers a *bound* partner is whole, and bound too.
- A keeper in a pact gives the third no evidence for folding. Nor does a keeper in doubt give any.
- When the third answers again, both end the pact. They tell it that it is behind until it has adopted their state.

The pact is made after 3.4 s of silence, but used only when 4 MB or about 2,000 batches have piled up, or after ten minutes. So a restart leaves
nobody behind. We make it early because it cannot be made once either keeper is in doubt.

What two keepers fold is on two disks. So a phone is told to keep its last 65,536 updates, about 0.5 MB, until the third has caught up. It
is the third copy, as it was before. The edge just reports a lower folded mark, and the phone's code did not change.

## How it is checked

**The model** (`protocol/tests/ledger`) lets any keeper pledge or part at any time, with one bad disk at a time. A bound keeper, and any two whole
ones, must have counted all that was ever folded. Of any two folded states, some keeper must have counted both.

| Batches | Faults | One late answer | States |
|---|---|---|---|
| One | 2 | no | 397,538 |
| One (once, by hand) | 1 | yes | 2,216,375 |
| Two writers | 0 | no | 1,702,475 |

| Without | Shortest counterexample |
|---|---|
| Only a bound keeper vouches | 9 steps |
| Only a whole keeper pledges | 10 |
| No evidence for the third | 10 |
| Waiting for the partner to hear of a parting | 11 |
| A keeper that was vouched for inherits the pact | 11 |
| A change of pact voids the pledges on their way | 12 |

The rule that a keeper in doubt gives no evidence comes from a history with three wipes, which we found on paper. The model does not reach it.

**The simulator.** `driftwood-lab sim --absences` keeps keepers away for 3 to 12 s, with overlaps, on top of the usual faults. Mates fold at once,
and in three histories of four no phone keeps a copy. Then one edge goes for good, and the others are killed, rebooted, wiped and restored in
turn. After each, every pile must drain. Two runs, of 4,400 and 6,000 histories, had no failure. The second made 22,652 pacts.

**Real processes.** `driftwood-lab load workloads/scale/keeper-gone.toml` gives one ledger of three edges 450 returns a second for 90 s, and destroys a keeper at 15 s.
One run, on a machine that was busy with builds: all 40,500 syncs finished, with nothing lost, doubled or wrong. The disk peaked at 37 MB an edge, from 20 MB before the
load. Without the pact, the 33,750 batches of 10.5 KB would have come to 354 MB, by arithmetic.

Memory peaked at 130 MB, which is over the 80 MB that we aim for among 1,000 edges. It was up to 117 MB before the load began, with nothing piled up, so most of it is
not the ledger's. We have no clean run without the fault to say how much: the one that we tried fell far behind its load.

## What it does not do

In these cases the mates keep every batch, as before, and `driftwood status` says that the ledger does not fold.

- **Both survivors lose their witnesses at once,** as in a power cut of both. That cannot be told from two disks restored from old backups, beside
  a third keeper that has folded more since.
- **A second keeper fails** before the pact is made, or before it has ended.
- **A ledger of two keepers,** or one whose third keeper never started. The second is [an open bug](bugs/found-by-reading.md#a-keeper-that-never-started).

Starting an empty edge in the lost seat ends each of them.

If both partners' disks are lost, the third has an old state. Phones send their copies again, but writes over HTTP since the pact are lost. If a backup
of a partner is then restored as well, it [hands over its reserve](bugs/backup-from-a-lost-pact.md), and the books merge. If the pair had folded more than that holds, it stays in doubt until it is wiped.

## Wrong guesses

- We first put the returning keeper in doubt, to reuse the recovery. It would then have needed both mates, and a second death in those seconds would
  have stopped the ledger. It has lost nothing, so it now only fetches.
- We meant to let a keeper switch partners by itself. The old partner would go on believing that it had everything, and vouch for a wiped disk with that.
