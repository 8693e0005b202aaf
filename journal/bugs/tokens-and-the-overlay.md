# Read tokens that spread too much, or asked for too little

An independent check of the core found all three on real processes. Each case is the test of its fix.

## `read-token-turns-a-stamp-into-a-total-that-hides-adds`

A token took an overlay's bound to another edge. That one held no batch for it, and so merged it into its tree after six rounds. The bound had a prior from across a split, so the keeper took it for an orphaned total, and called no add under it safe.

Those rounds now count only while no edge is silent. We did not use a roll call: once every edge answers, a total that is still ahead sets one off anyway. `scripts/uneven_splits.rs` guards the rule.

The bound can still hide this side's adds from the edge's own readers. It cannot put them on top. Let a phone hand its 50 to the other side first, and lose the reply: this side then holds the same bytes, and the true count is 101, not 151.
So an edge is not current from 4 s after its tree has risen under a bound, until the tree overtakes that. The case demanded 151, and now takes "not current" too.

- **Cost:** if a prior has lost every copy while some edge is dead, the edges differ on that count until the dead one is back or retired.

An independent check of that fix found two faults. It kept one margin for each cell, over the root, and only in memory.

- `restart-forgets-that-a-bound-hides-adds`: a restarted edge was current again.
- `edge-is-not-current-after-half-a-split-heals`: the margin shrank when one of two ledgers counted its stamp, though the other's bound stood beside that count, and hid nothing.

Each bound now has its own margin, over what its scope would show without it, and margins are stored (`tree/margins.rs`).
We looked for a rule that needs no memory. But a heard bound of 101 over a tree of 51 looks the same whether the 51 came before it or after.

- **Cost:** a small record for each cell with a margin, at most once a round. An earlier release ignores it.
- **Left, by reading:** an edge that hears the bound after the adds, as a wiped one does, sees no margin shrink.

## `write-in-order-turns-a-stamp-into-a-total-that-hides-adds`

An independent check of the edges found it. An edit that follows counts travels in an answer, and each answer brought its sender's whole overlay, though the token stood for none of it.
An edge that asks only for edits now takes the bounds only if one of those edits follows some. An answer whose bounds it has left reaches no read token.

- **Cost:** one more set of dots in an answer, and on disk.
- **Left:** the token of a list stands for every bound, so a write in order after it still brings them all, as a read with it does.

## `token-of-a-safe-stamp-is-refused-on-its-own-side`

A token listed a count that only its issuer's overlay had, and other edges waited for reports that never came. Such a token now names its issuer among its holders, and an edge that lacks a listed count asks those. That adds about 15 bytes.

## `token-forgets-the-count-of-a-closed-day`

A token left out the cells of closed days, so an edge that had not closed the day honoured it with a lower count. It now lists them with the greatest number, which only closing reaches. So does the token of a late write. The format is unchanged.
