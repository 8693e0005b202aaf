# An edge that was away waited for a dead one

[An independent check](../checking-the-healing.md#faults-in-the-product) found it, as fault 6. With edge 3 dead and away, edge 6 went away too, and returned without its witness. It never answered reads again. With `replace-after never` it did.

## The cause

A running edge tells its mates whom it has left out, and they tell its successor. An edge that is away keeps no ledger, so it takes other keepers for its mates. Those have no note, and the former mates are not asked.

## The options

| Option | Verdict |
|---|---|
| Wait for no edge that is away | Wrong: two edges beyond a split make edits safe between them, and both go away. |
| Believe any edge's old note | Wrong: an edge bars only those whom its *present* mates take to be left out, so it may have relied on the other since. |
| Have the edge bar whoever any former mate was told of | A former mate that dies would bar half the cluster for good, after one split. |
| Take the vouching of members as the note | It misses an edge that stopped before the first was voted away, which with a wait of ten minutes is the usual case. |
| Keep the part of a note that names edges which are away in every layout since | Built. An edge that is away is nobody's member, so nothing has been called safe on its word. |

The holder prunes the note at each layout, and drops it if it has missed one. Among 30 edges the former mates are in no quorum of the one that returns, so the notes travel with the set of edges that it gathers, behind their holders' edits.

An edge still waits if it went away *before* the dead one did, since it may have relied on that one meanwhile.

## The restarted elector

Fault 3 is not fixed. With elector C dead, B restarts without its witness, and A and B cannot vote. B may have voted with C, unknown to A, and a second layout of the same version could never be merged.

The same kind of note would cure it: B promises A to cast no vote that A has not stored, for as long as it leaves C out. But only A can release B from that. If C is cut off for five seconds and A dies in them, B and C could never vote, where today they repair A's ledgers.
A cannot tell "B has restarted" from "B was cut off from me, voted with C, and then lost its disk", so with three electors one of the two histories must stall. We kept the one that stalls today. Five electors would survive both, and need a change of the layout that edges of release 0.1.0 would misread.
