# `retire` dropped adds that were waiting for a ledger that did not exist yet

**How it showed.** `ledger seal` was interrupted after it had sealed the only ledger, and before it had made the next. An edge saved an add for that next ledger. It and its stand-in were retired,
each "handed over all that it held", and the add was gone (`retire_after_an_interrupted_seal`).

**The cause.** A batch was handed over once two of its keepers had it, or all of them. A ledger with no keepers needed none.

**The fix.** Such a batch is never handed over. `retire` first makes the missing ledger, so it does not wait for ever.

**The test.** The case.

**The cost.** None.

**A wrong guess.** That no batch for any unknown ledger should count as handed over. A device may name any ledger, and could then keep an edge from retiring. It keeps such a batch itself, since that is never safe.
