# A replaced machine's saved writes were shut out, and its advice lost them

**How it showed.** A machine that had been replaced came back with its disk. It stopped, and said "keep this one stopped, or add it as a new edge",
which means an empty folder. Writes that only it had saved were then gone.

**Cause.** Its certificate must be refused: `replace` is also the remedy for a stolen machine, and no edge can tell the two apart. So only an
operator can vouch for the disk, and nothing told the operator to.

**Fix.** Only the advice. The edge now says to stop its successor gracefully, and start that on a copy of the old data folder. That was already
merged as any old disk is, but nothing tested it.

**Test.** `what_only_a_replaced_machine_had_saved_is_handed_over_as_its_last_words_say` shows an add and an edit missing, and then counted once,
beside the successor's own write.

**Cost.** It takes an operator, and one restart.

**Why it is a limit.** A machine could hand over by itself only if its certificate stayed good for that. `replace` would then need to be told whether the machine was lost or stolen, and a wrong
guess would let a thief plant writes. Letting it hand over "as a plain carrier" does not help: an edge's own writes carry no client's signature, so a carrier can make up any.
The operator already has both choices: `retire --gone` leaves the certificate good, and that edge hands over by itself, while `replace` does not. To make `replace` trusting by default would
open every cluster whose runbook says to replace a stolen machine, for the sake of writes that were never called safe. `a_replaced_machine_may_be_a_thiefs_and_gets_nothing_in_by_itself` holds it to that.
