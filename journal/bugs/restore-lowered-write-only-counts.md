# A restore lowered write-only counts that had lost nothing

An independent check found it. After a restore a device resets with no check, and no edge sends a bound for such a tally, so its numbers fell to 0.

**Fix.** That reset leaves them. The check that follows asks each ledger whether it has those writes, and resets again if not.

**Test.** `reset-lowers-a-write-only-count-that-lost-nothing`.

**Cost.** If the restore did lose some, the numbers fall only after a roll call, in a second reset.
