# A phone's large call counted in part

**Who found it.** An independent check of the limits in the promises.

**How it showed.** One call took 5,000 coins from a bank and gave one to each player. A new policy refused the first operation, and the others counted.

**Cause.** A call of over 32 KB, or beyond the role's limits for a batch, was silently stored as separate writes. The size was that of the stored updates, about three times what is sent.

**Fix.** A call is one write if it fits in a batch, and in 76 KB as it is sent. Any other goes in pieces, as the released documents say. The number is the least that holds the call above.

**A wrong first fix** took 96 KB, and refused larger calls. That broke released games. An independent check also found that a call of 90 KB never passed a link that dropped every 80 KB, and held up all later writes and every download. A sync now fetches its views when such a write is cut again.

**Tests.** The cases `large-call-of-a-phone-counts-in-part`, `large-write-never-passes-a-link-that-drops` and `large-write-holds-up-the-views`; `a_call_is_sent_in_one_batch_if_it_fits`, `a_call_that_fits_in_no_batch_is_sent_in_small_ones`.

**What is left.** A larger call can count in part, and a link must last for the largest whole write, so for 76 KB in place of 32. No number cures both. Each has a `known_issue_` test.

**Not taken.** *Whole calls up to a batch's 1 MB:* behind a proxy that takes the documented 128 KB, one would hold up all later writes. *Edges that keep pieces until the last comes:* a device may send each piece to another edge, so that needs a new protocol.
