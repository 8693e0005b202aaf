# A phone that claimed a huge loss stopped its ledger's summary

**How it showed.** A phone said that two of its writers had lost 2^63 updates each. When the ledger later lost all its disks, an honest phone's new updates were in doubt, and did not show.

**Cause.** Of two summaries, an edge keeps the one whose marks have the greater sum. That sum had stopped at 2^64 - 1.

**Fix.** The sum has 128 bits. It is a varint, so stored summaries read as before.

**Test.** The case `frozen_summary`. **Cost.** None.

**Wrong guess.** To refuse marks that no device could reach. A high mark also widens the doubt in its bucket of a large ledger's summary, but a phone gets a mark above most honest ones with one ordinary batch.
So that stays a [documented limit](../../docs/operating/security.md#what-a-hostile-phone-can-still-do).
