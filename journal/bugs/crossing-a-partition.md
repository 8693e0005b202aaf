# A phone that crossed a partition listed the wrong ads, and was told that it was current

**How it showed.** With only a partition and ordinary edits, a phone that synced on both sides ran an ad past its cap or on an ended contract, or lacked one that both sides listed.
In an independent review it spoiled 32 of 61 random runs. Our own random test missed most of it: it dropped conflicting inserts, and gave the merge the phone's own counts.

**Cause.** The holder of a view has derived rows, and not the tables. When each side has changed something under one row, nobody has derived the row with both changes.
The phone guessed at it, in an *overlay*. Two overlays and a dozen rules later, two sides that each ended a different contract still fooled it.

**Fix.** The phone no longer merges anything that has diverged. It carries, sealed, the safe edits that are not yet known to be on every edge, and an edge that lacks
some merges them before it answers. If the phone cannot supply them, it keeps its list and is told that it is not current. The overlay, its labels, and the request for exact counts are deleted.
[The journal](../crossing-a-partition.md) has the design, its costs and what it leaves.

**Tests.** The eight `crossing_…` cases in `faults/known.py`, and `phone_keeps_a_row_that_one_side_removed` in `faults/edges.py`. `protocol/tests/device/crossing.rs` now plays real edges, and compares the phone with
the merge after every sync. The overlay failed it in the first history, of two sides and of three. The simulator compares each current phone with its edge's tables.

**Wrong guess.** We had turned this design down twice, since "one dead edge would double every download". A bound settles that: the newest edits are the ones that a partition separates.
