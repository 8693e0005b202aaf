# Resets: taking off a phone what the cluster has lost

## The problem

A phone cannot hand back an edit or a count. If both disks of a safe write were lost, a phone that had been sent it differed from the edges for good, and
was told "safe, current" at every one of them. With real edges: split `AB|C`, delete an ad at A, sync a phone, wipe A and B, heal. Every edge lists the ad, and
the phone never does again. A lost SQL file was given up after ten minutes, which was wrong both ways: a longer partition took a phone back, and a real loss
cost it ten minutes.

The phone must take the cluster's state. But it may go back only if something is really lost, and from one edge "lost" looks the same as "behind a partition".
So there are three questions: when a phone looks, who may say that something is lost, and what the phone does then.

## When a phone looks

| Option | Why not, or what it costs |
|---|---|
| Compare at every sync | Edits are free to compare, since the cursor lists them. Counts are not: 134 KB for 20,000 keys, against the 10 KB that a return sends. |
| Compare the edge's bounds with the phone's own | Bounds are coarse, and depend on the caps that a row has had. After a cap is raised an honest edge sends *lower* bounds, so this resets phones that lost nothing. |
| Replace every phone's state after any loss of two disks | Nobody can tell two lost disks from a power cut that erased the witnesses. Four million downloads, and coarse bounds take a phone's numbers back. |
| **Compare once in each epoch** | One more request for each phone, after any disk is lost. Eight bytes in each reply, and eleven in each hello. |

The epoch is a digest of every seat's lineage, and of the seating. A counter would be smaller, but a wiped edge cannot know what its predecessor had counted to,
so it may announce an epoch that phones have met already. The list is not in the charter, where each start would have rewritten `cluster.toml` on every edge.

We hoped to skip the check after *one* lost disk, which loses nothing safe. But an edit can be on its way from that disk, arrive after everything has settled,
be sent to phones as safe, and die with the next single disk.

## Who may say that it is lost

Only an edge that has gathered what every edge holds, *after* the phone had the thing. Three designs, of which only the last was built:

- **One edge asks all the others.** It needs 1,000 new links. Worse, it holds only the sum of a distant subtree, and the greater of two stale sums is not the fresh one.
- **Gather once after each loss.** A phone that goes on syncing meanwhile holds newer things, of which that gathering says nothing. And a fork loses updates with no disk lost.
- **A roll call up the tree, on demand.** Each edge asks its mates, then one edge of each sibling subtree, with the question that catching up already has.

The phone stores the claims that an edge lacked, with a ticket, and may bring them to any edge. A ticket is three calls ahead, as in read-copy-update: the
next call may have begun already; the second brings carried batches to their keepers; the third gathers them. No clock is in it. A dead edge holds it up for as
long as it is dead, which is right, since it may have the last copy.

Real cores on a perfect network, with almost no data, in steps of 50 ms:

| Edges | From a check to "lost" | Gossip for that, at each edge | Four idle seconds | All gossip in a new cluster's first 20 s |
|---|---|---|---|---|
| 3 | 150 ms | 1.7 KB | 0.6 KB | 10 KB |
| 30 | 250 ms | 32 KB | 2.8 KB | 36 KB |
| 300 | 300 ms | 93 KB | 5.9 KB | 96 KB |
| 1,000 | 200 ms | 130 KB | 7.5 KB | 164 KB |

So the sync that finds a loss also mends it. One wiped edge of 1,000 cost a distant edge 20 KB, and no roll call. Under load each answer also carries the totals that
differ, which has not been measured. After a burst of nine, calls are held to two questions a second for each edge, whatever phones claim.
The edge that wants a call sets its pace, and [owes for at most ten](bugs/roll-call-debt.md).

**The verdict is one bit.** The first plan was for the edge to return its totals, and the phone to lower just those keys, with no download. That lets any phone
read any total exactly, where a view grants only quarters of a cap. One bit still allows a search, so it is paced, and is never given of a tally that the role
cannot read at all.

## What the phone does

It fetches each relation whole, and then forgets what it had kept besides. A restore from a backup now goes the same way, and no longer
empties the list first. The phone's own number for a key is a bound with its writes on top, and cannot be taken apart. So it falls to the new bound, or to the sum of the updates that are neither safe nor in doubt if that is more.
We first added the two. `sim --restores` seed 1006332 showed that to count a write twice: after a lost reply, the bound has it already.

Listeners get the reset event that they already had. No SDK changed.

## What the simulator found

- **A fork is not always a loss.** At first a fork reset the phone at once. But a clone that only wrote *further* loses nothing of the original's. Now a fork only makes it check.
- **A fork was reported once.** The keeper took the hash of the batch that showed it, so if that one reply was lost, the phone never knew. The hash is now of what was counted.
- **A phone's first reply can bring a seal.** We skipped the check for a phone that had never met an edge. But a restored one has updates of its own that will never count.
- **An update can be in doubt without ever being safe** (`sim --changes`, seed 14001953). A new ledger lost the only disk that had counted one clone's updates, so it was short of its published totals, and called nothing safe.
  It told the other clones that it had skipped theirs. They took whatever was not safe to be on its way, left it out of their checks, and showed it for good. Now a check claims what is in doubt, and a reset drops it.
  We first suspected their syncs, which never settled. But that is true to the facts: the phone must bring those updates again after a seal.
- **A loss goes on losing.** In 2 of 2,500 histories with double losses, a phone passed its check and was above the edges later. A total had outlived its batch, and hid
  the phone's next updates. Nothing can be added to such a total, since the batch may yet be sent again. A flag in the receipt would be lost with a reply, and a keeper that
  watches at all times takes every total that overtakes its batch for a loss. So an edge measures the surplus when it has recovered, and begins an epoch whenever that shrinks. Such an epoch [voids no roll call](bugs/epochs-starved-roll-calls.md).

## What is left

- A surplus that only a cut-off edge held at the time was not watched, so a phone could stay above the edges. Its keepers [now find it](bugs/total-without-its-batches.md).
- A check costs about seven bytes a key, and a quarter of them are the positions that a batch's format needs and a check does not.

## A check that a new version makes incomplete

An edge judges claims only of the tallies that the role reads. So a phone that had passed its check, and was then granted another tally by a new SQL file, could show a lost count of its own there for good. A simulated history of upgrades, with a cloned phone, showed it.
A phone now checks again whenever a new version lets it read a tally that it could not before.
