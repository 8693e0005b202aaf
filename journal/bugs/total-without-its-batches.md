# A total that had outlived its batches hid adds that were called safe

**How it showed.** An add of 5 was safe on two edges, its total got out, and both disks were lost. A later add of 3 was called safe, and every edge still counted 5 (`safe_add_is_hidden_by_an_older_total`).
If the total was heard only after the recovery, a phone counted above the edges, and was told that it was current (`phone_above_the_edges_is_told_current`).
The same happened under a total that survived only in a parent of the tree, or in a sum of carried batches, or that an old disk brought after a seal.

**The cause.** Totals merge by max. Nothing compared a keeper's nodes with what lies under them, but once after a recovery, and that only had phones check their numbers.

**The fix** (`ledger/excesses.rs`). A keeper compares whenever another edge raises one of its own nodes. An excess that stays is *suspected*, and updates under it are only saved.
If it outlasts a roll call, and both mates have nothing more, it is *lost*. Updates under it are then in doubt, by the note that a ledger already keeps for skipped updates.
So that outlives a lost reply, and a keeper's disk. They are counted as ever. An edge stamps its own new adds for a ledger outside that node, where they count on top: no total can have them yet.

**The tests.** The two cases; `sim/tests/excesses.rs`; and `sim --double-losses` now requires the count to rise by the adds that are called safe after a loss.

**The cost.** A pass over the totals in a round in which an own node was raised. A keeper that hears its ledger's totals but not its mates says "saved" for the keys that it is short of.
Doubt is kept by writer, so it also covers that writer's unfolded updates before the hidden one.
At first it covered the rest of the batch too, which the simulator found as doubts for no reason. A lost update that its phone sends again is in doubt too, though it counts once.

**What is left.** A phone's updates cannot be moved to another ledger, since a copy of the phone may have delivered them. If new updates pass a suspected total before the roll call ends, they are called safe:
they may be the very batches that were missing. The count then has every update that survives.

**A wrong guess.** That a total above its book proves a loss. In a ragged partition it has only overtaken its batch, and a doubt cannot be taken back.
