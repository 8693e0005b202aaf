# A layout that changes

The starting design said "seats move between machines, ledgers never do", and its model left moving seats out. The first build fixed the layout
for good, and refused a disk or a peer with another. All below is ours.

## The charter

Several things must change while a cluster runs: the layout, addresses, the application, seals, keys. They are parts of one lattice, the charter.
A hello carries its digest, and an edge that hears a new digest fetches that charter from one peer. An answer to a catch-up carries it too.

Idle, it costs 8 bytes in each hello and 8 in each message. With 1,000 named edges in three zones it is 65 KB, sent whole about once to each edge for each
change. A vote makes three changes. Deltas would cost less, but changes are rare.

Links run one way, so an edge with an old charter could not answer the new edges that would tell it more. Whoever dials now gives its own address.

## Edges of different layouts do not talk

The danger is a mate with an old layout, which folds on the old keeper's word after the new keeper has adopted.

| Option | Verdict |
|---|---|
| A term for each ledger, in every offer, answer and report | Least disturbance. But the tree, catching up and carriers each need an argument of their own. |
| One *era* for the whole layout in the envelope; drop any message of another | Chosen. Every message could be lost already, so there is no new case. |

The price is that messages in flight at a change are lost, and are sent again within a second. The argument is then short. A new keeper is a wiped one:
it awaits all its mates. A mate answers it only in the new era, and from then on folds nothing without it. Whatever was folded before, that mate had counted.

Tree nodes stand for fixed ranges of ledger numbers, so growth only adds nodes. An edge lifts each old node's totals into the nearest one that it now holds.

## A seat moves in two steps

Swapping keepers in one step is sound, but costs a copy until the new one has adopted. Going from two edges to one, it would lose the ledger to a single
wipe. So the first version adds the new keeper, and the second drops the old one once all are whole. Growing from one keeper to three is the same move.
"Safe" means one disk only for an edge that is the sole keeper, so enlisting edges that have not started yet does not stop it being safe.

An edge may now keep no ledger: it is joining, or has retired. A retired edge takes nothing in, so what it holds is a fixed set. It may stop when two
keepers have each batch and two peers have all its edits. One that was given up for dead, and comes back, hands over in the same way.

## One vote

We looked for a layout that merges. There is none: two sides that each found "ledger 1" fold different updates under one number, and totals of different
sets cannot be merged. So the next layout is chosen by single-decree Paxos. This overturns "no consensus" for this one thing. No read or write waits for it.

- **Who votes.** A majority of all edges would tolerate more, but an edge that loses its disk would have to hear from half the cluster to recover its promise.
  Three keepers of ledger 0 vote instead. One in doubt has no vote until both others have answered it.
- **How.** The acceptor's state is a lattice, and is part of the charter. To vote is to merge and show the result, so there is no new message, and the command is the proposer.
- **Twice.** An elector could agree, be wiped, and recover from a mate that has yet to agree. So each phase needs the same majority, on the same disks, twice running.
- **Replacing takes no vote,** or two dead electors would be the end. A seat has a *tenure*, merged by max, which is in the era and in the certificate.

A wrong guess: we first let an elector vote when its ledger was whole. Then keepers learned to [vouch for each other](dead-keepers.md), and "whole" no longer
meant that both mates had answered. The right to vote is now its own flag.

## What the checks found

`driftwood-lab sim --changes` has two administrators, interrupted at random, amid all the other faults. A retired edge's disk is thrown away at once and
excuses nothing. A replaced machine may go on answering whoever has not heard.

| Seed | Showed | It was |
|---|---|---|
| 85, and 9 more of the first 200 failed | A count went back after a restart | **A bug.** An edge gave up a ledger and its tree kept its shape, so totals that were on disk only in the book were not saved. |
| 8, 248, 278 | A folded update was lost | The simulator. Damage lay unmet through several layouts, and then took every disk of a ledger at once. It is now met at each change. |
| 26, 11614, 12931, 12782 | "Caught up" without some edge's state | The check. The edge had an old charter and heard a replaced machine, or the other edge kept no ledger. It now applies only where mates are well defined. |
| 12110 | A new ledger called itself destroyed | Stop 3 of the promises: two of its disks were lost before any keeper was whole. That held of new clusters, and now holds of new ledgers. |

Seed 2014260 showed **a bug**: a keeper that was given up for dead folded under a pact, its partner was wiped, and it then erased its book with the last copy of a batch.
We had it carry the folded batches that were still on its disk, and called the rest the loss of two disks. [That was wrong](giving-up-a-ledger.md).

Seeds replay only at the commit that they were found at. After those changes, 3,000 histories (from seed 10,000) and 400 with `--upgrades` too had no failure.
Eleven planted bugs each fail a test. But letting eras mix fails only because a path is no longer reached: none of the suite's histories loses data by it.

`driftwood-lab audit --edges 30 --changes` drives the real commands under load, and kills each once on its way. Seven runs of seven broke no promise.
Other work had the machine's load above 100, so these times are noisy:

| Change | Seconds, least to most |
|---|---|
| 1 edge to 3 | 0.6 to 2.0 |
| 3 to 30 | 1.4 to 5.0 |
| Replace a destroyed edge | 0.6 to 2.7 |
| Retire one | 1.5 to 19.8 |
| Restart 29, one by one | 13.8 to 53.8 |
| Restart them all at once | 1.7 to 6.7 |

The data was small: a few thousand writes. No change has been run on a large ledger, or on more than 30 real edges.
