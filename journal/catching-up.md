# Whom an edge waits for after it has lost its disk

**Overturns** our rule that an edge has caught up once any edge has answered it and the rest have been silent for four seconds. All figures are ours.

## The problem

That rule let a timer decide what is true. [Real edges](stories.md) showed three wrong answers:

1. An edge that was wiped, and given the `cluster.toml` from when it was alone, took itself to be alone. It called writes safe and folded them. Its state and its mates'
   could then never merge, and every edge counted 9 of 15.
2. Two wiped edges that were cut off together answered each other, and served an empty list as current.
3. A delete was safe on A and B. A was wiped, heard only C, and listed the row again.

We printed what the old code did in the two seeds of `sim --changes` that were thought to be the first of these. In 300101 an edge that was catching up was *told* an old layout in
which it was alone (version 3, when the cluster had 12), and stopped catching up. But 52933566 was something else: a cluster of two had just chosen to shrink to one, and the
retiring edge said "safe" in the commit that erased its own copy, before the other had heard. Both are now scripted histories, since seeds drift.

## Three things that cannot all be had

An edit's second copy may be on any edge that its own was linked to. Say that A's mates last heard it at noon, and that it comes back wiped while D is silent. They cannot tell whether
A and D were both dead, or were together and made an edit safe. So one of these must give:

| Give up | Which means | Cost |
|---|---|---|
| Recovery | Wait for every edge | One dead edge in 1,000 blocks every recovery, and each opens 999 links |
| "Safe" | Only a mate's copy makes an edit safe | In a split that cuts off a third of the edges, 44% of those have no mate |
| The answer | Wait for the mates alone | The third story stays open in any cluster of four or more |

We weighed these on paper, with one more: let D's own mates' pact excuse it. That fails in the plainest case. They make the pact just when D is away with A.

## What we built

The choice can be made for each edge and each moment, as a replicated log does with its set of replicas in sync (`edge/quorum.rs`).

- An edge's **quorum** is its mates and one fixed edge of each sibling subtree, to which it has links anyway. It is padded to eight, so up to nine edges it is everyone.
  In the same split, an edge with 15 members has none on its side 0.2% of the time.
- Only a member's copy makes an edit **safe**. Devices are still sent any edit that two disks have.
- A running edge **leaves out** a member that has been silent for 3.2 s, and tells its mates. A mate notes that only once it has all the edge's edits. The member's copy counts
  again only when [every mate that was told](bugs/stale-note-of-an-absence.md) has heard that it is back. A [pact](dead-keepers.md) leaves out the third keeper in the same way.
- An edge in doubt **waits for every member** that its mates do not say was left out. It also takes the batches that they carry for its ledgers.

So an edge that dies alone blocks nobody four seconds later. If it dies together with another's disk, that edge waits, as it must, and `cluster replace` or `cluster stop-waiting` ends the wait.

**Edges in doubt do not vouch for each other.** Each answer says from how many hops away its sender has heard every edge, or that it has the state of an edge that is not in doubt. An edge
needs the latter, or enough hops to span the cluster. After a power cut of 300 simulated edges that took 5.3 s.

It costs more links in small clusters, and a few bytes in each hello. From `driftwood-lab gossip --edges 30 --campaigns 2000 --seconds 4`, in bytes a second to each edge. The later column
also has what [resets](../docs/reference/device.md#when-the-cluster-loses-data) and [full disks](full-disk.md#knowing-that-it-is-behind) added to the hellos.

| | `f6d1824` | `34305a0` |
|---|---|---|
| Idle | 863 | 1,244 |
| The storm | 51,604 | 52,082 |

## A third copy

The quorum covers one lost disk. In seed 2012888 of `--changes`, two mates confirmed an edit and were wiped, and then its own edge was. Only a joining edge still had it, and
that is in no quorum, so the edge answered without it. Ten real edges do the same when two mates are wiped and an edge outside their quorums has their safe delete.

**A member now vouches for an edge** only once its present disk has fetched all that edge's edits, at a time when that edge was not in doubt. That takes one question on
each link after a lost disk or a new layout. If every member that it waits for vouches, an edge needs nobody else. If *any* does not, that one may have held the second copy, and the edge needs
the edits of every edge. So a pair with a pact can still be wiped in turn: each fetched the other's edits when it caught up.

We weighed three ways to hear every edge, and built only the last:

| | Why not |
|---|---|
| Ask each one | After a power cut, 1,000 edges would open 500,000 links |
| The [roll call](resets.md) | Edges in doubt take no part in it, and one dead edge stops it for all |
| Gossip the set of edges whose edits one has (`edge/gather.rs`) | |

**What about an edge that is dead?** Say that D has been silent for an hour, and then A and its mate B are cut off and lose their disks. Perhaps D is gone for good. Or perhaps it
came back beside A and B, and has an edit that they made safe. The survivors have seen the same in both cases. To wait is to need an operator for any two related losses, or two lost
witnesses, while any edge of 1,000 is down, and the audit fails an edge that waits like that. So an edge that was left out is not waited for here either. That is the one case
that remains, and the simulator allows it only if a second disk with the edit was lost. An edge must therefore be able to leave out edges to which it has no link, so hellos now list
up to 16 silent edges (`links/silences.rs`).

| Simulated, in virtual time | Before | Now |
|---|---|---|
| Two mates of 30 edges, or of 300, are wiped and answer again | not measured | 1.5 s, 2.3 s |
| A power cut of 300 edges | 5.3 s | 5.3 s |
| A power cut of 1,000 edges | not measured | 11 s |
| Idle gossip among 30 edges, in bytes a second to each | 1,244 | 1,282 |

The three new bytes took a hello past 64, and a test that chokes a link at that size failed. Two digests in it were varints, and at eight bytes each they give the three back.
The 1,282 are from before that.

Since a new layout ends all vouching, the guarantee now also holds for edits from earlier layouts.

The count of hops stays, since the gossip carries no counts. With both guards, no test noticed the planted bug that removes the hops, so one now loses only the totals.

## A late word from a lost disk

We found this by reading, and a scripted history then showed it. B commits a stamp and is wiped, and catches up without the edit. Its old run's "I have this edit" then reaches A, where a client
commits the stamp again. Runs are random, so A took the old run for yet another new one, and said "safe" with one copy. Real links allow it: each connection is read by a task of its own,
and an old one is closed only after nine silent seconds. [Batches](ledgers.md) had the same fault once, and their answers echo the session. The news of edits answers no question, so it cannot.

We weighed three ways, and built only the last:

| | Why not |
|---|---|
| Ignore runs that another has followed | If the old run is first heard *after* the new one, the edge ignores the live run for good |
| Echo the session in every message | Eight more bytes in each, and a hello has none to spare |
| Challenge a run that follows another, and believe nothing about its disk until it has answered | |

That costs two short messages on each link after a restart, beside the first hellos. The same guard covers the edges that a retired edge hands over to, and the words about pacts, gaps and marks.
It cannot cover a wipe that the edge has not heard of at all. But then the new disk has not fetched that edge's edits, and does not vouch for it.

A late answer to an edge in doubt was never a fault. It echoes a nonce, so it was made after that edge lost its disk, and brings all that it vouches for.

## Founding

No disk can show that it is the first in its seat, so that is an operator's word: a file beside the edge's keys, which the edge uses up. It cannot be in `cluster.toml`, whose old copies
are the problem, nor in the data folder, which `cluster init` does not make. A founded edge waits for nobody who is silent, unless its witness or [any edge](bugs/founding-used-twice.md) remembers an earlier edge in its seat.

A lone edge must also outlive a reboot that erases its witness, and that looks like an old disk from before the cluster grew. So the same file says whether the edge has had peers since, and
a witness that is present and disagrees overrules it. So does the loss of a witness that was not in memory.

`stop-waiting` needs one answer from another edge, and `cluster found` is a file and not a request. An edge that has heard nobody may still trust a key that was dropped because it leaked.

## Wrong guesses

- We first left a member out after three more rounds of silence, because one cut ends an edge's links at slightly different times. Twelve of 150 histories with `--absences` then wiped an edge in
  those extra seconds. It is enough that a mate has spoken in the last two rounds.
- We first gave a founded edge's answers a rank of their own, with no count of hops. After a power cut that caught one before it had served, it and its members waited for each other: 3 of 618 histories.
- On paper, we first believed a mate's note from an old disk. Two disks from the middle of an earlier split then excuse everyone else. An edge in doubt now drops the notes that it held.
- We let the simulator found a lone edge only under the latest layout that anyone had chosen. In seed 1013915 of `--changes` an administrator chose the next one and was interrupted before it told
  anyone. The edge lost power, and nobody founded it, so it had no vote and the cluster never grew. A real edge founds itself after a reboot, from its file. The simulated one now does too.
- We sent the note of who is left out under the same topic as other lists of dots, and a link carries one long message of each topic at a time. In seed 1007319 of `--upgrades` the note went first in
  every round, and shut out the news of six edits that the mate needed before it could take the note. They never became safe. Each kind of list now has its own topic.
- We first took seed 2012888 for a fault of the simulator, since the last mate was wiped 34 ms before the word "safe", and had it excuse any disk that was lost in the second before. That hid
  [a wrong answer](#a-third-copy). The excuse is gone, and the check now follows every edit by its dots.
- The simulator founded every seat that had never served, however it had lost its disk. A real seat keeps its file only if the data's disk alone is lost, and `cluster replace` writes none.
  Odd seats, and replaced machines, now lose it.

## What is left

- A snapshot of a lone edge whose witness is in memory, restored after the cluster grew and the machine restarted, is a reboot as far as anything on that machine can tell.
- The first files of two seats, copied again to two wiped machines that hear only each other, are a new cluster.
- The guarantee is for the edits that an edge itself called safe, under a layout that it has heard of again. What it only showed is as fresh as its quorum's. Batches [have since been covered too](bugs/safe-decided-in-two-ways.md).
- Two lost disks can still end a ledger whose third keeper has never run. Founding does not change that: no other disk has the batches behind its published totals.

An edge that answered one that was catching up used to send every batch that it carried for that edge's ledgers in one message, which could be 100 MB or more. Those now go in pages (`Ledgers::carried_for`).

## Gathering must outlast an epoch

The first version of `gather.rs` began afresh in each epoch. But an edge that has just caught up begins a new one, in case its totals have hidden some updates. So after a power cut in which a disk was lost too,
each edge that finished made the rest start over. Three of 240,000 histories, with 38 and 59 edges, were still waiting 30 s after healing. The set is now tied to the disks alone, and those three agree in 12 to 14 s.
