# As a cluster shrank, an add was called safe on one disk

**How it showed.** Four histories of `sim --changes`: `sim_changes_3002382`, `sim_changes_3003427`, `sim_changes_3017463` and `sim_changes_3014679`.

**The cause.** In the first three, an edge erased its book as soon as it heard that it was retired, and a batch that it no longer held passed for safe.
In the fourth the checker was wrong: it required an edit from a backup that was put into a retired edge after that had handed over, and thrown away before it ran.

**The fix.** An edge keeps a book until two keepers have all of it ([the whole story](../giving-up-a-ledger.md)). And a batch is safe only [on a confirmation](safe-decided-in-two-ways.md), held or not.
The checker excuses only a backup that came after the edge had last said that it had handed over.

**The tests.** A seed plays another history after any change of the protocol, so each has a script in `sim/tests/changes.rs`, marked with its seed.
The planted bug `retired-edge-drops-what-one-keeper-folded` fails the script of 3002382, and `given-up-book-is-erased-at-once` fails that of 3003427 and 3017463.
The script of 3014679 plays both orders, and requires the edit in one of them.

**The cost.** A retired edge sends its marks to each keeper once.

**A wrong guess.** That the second and third were the checker's mistakes too. They needed no change to it.
