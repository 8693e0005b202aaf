# Gossip: names first, no membership, and nothing that needs a reliable link

**Confirms** the starting design's links and its tree of totals. **Overturns** its acknowledged intervals
for edits, and needs neither of the libraries that it kept in reserve (foca, negentropy).

At 1,000 edges, who is told of an edit, how often a subtree is probed and how totals are merged all changed: see
[a-thousand-edges](a-thousand-edges.md) and [tree-of-totals](tree-of-totals.md).

## Edits

The starting design floods deltas over about 20 links, forwarding what was new. Then each edge receives each
edit up to 20 times: nothing at 2 edits a second, but by calculation 180 MB an edge to load Pinecrest's 9 MB
catalog at 1,000 edges. It also needs a second mechanism for repair, since a plain remove has no dot.

We give every edit dots, removes too. The set of dots seen then determines the state, and one mechanism does
both jobs: tell the links which dots are new, and each asks *one* edge for those that it lacks. A digest of
the dots in every hello finds what was lost, and leads to the same question. The announcement is also the
acknowledgement that makes an edit safe. The cost is three one-way trips a hop instead of one.

Edits are answered from a bounded log. Beyond it, the answer is the live rows that the asker lacks and all
the runs of dead dots, which only happens when the difference is itself megabytes.

## Totals

Here intervals stay, because totals have no names. The reporter stamps each changed entry with a tick, and
sends absolute values. It reports every 800 ms: the starting design's model gives 1.4 MB/s at 1,000 edges for
one report a second, against a budget of 2, and three levels at 800 ms leave half of the 5 s of cap lag spare.

Intervals alone leave a hole. If a ledger's keepers all die, the edges around it have heard different
amounts, and nobody is left to report the rest. So once totals are quiet, hellos carry a digest of all that
two edges share, and differences are repaired in 128 buckets. While they are not quiet, a mate stands in for
a silent subtree.

## Membership

None. The layout is fixed, an edge sends a hello a second on its own links, and tries four new edges a
second in a subtree that is silent. Healing takes a hello. (The starting design found that SWIM at its usual
settings had not healed 1,000 nodes after 300 s.)

## Links may drop anything

Links are TCP, so we could have assumed order and treated loss as a new connection. We did not: a shell that
may drop any message can bound every queue without a protocol for it, and the simulator can then be as cruel
as it likes. The price is one small layer, which sends a long message piece by piece.

## Two replicas of the tables

Devices may be sent only safe edits, while the edge's own API shows all. Delaying the view's deltas until
they are safe would need only one replica. But one unsafe edit at a cut-off edge would then hold back every
later count, and a cut-off edge must go on counting. So there are two, which share their rows and payloads.
