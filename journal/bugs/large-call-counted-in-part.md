# A phone's large call counted in part

**Who found it.** An independent check of the limits in the promises.

**How it showed.** One call took 5,000 coins from a bank and gave one to each player. A new policy refused the first operation, and the others counted.

**Cause.** A call of over 32 KB, or beyond the role's limits for a batch, was silently stored as separate writes. The size was that of the stored updates, about three times what is sent.

**Fix.** A call is one write if it fits in a batch, and in 96 KB as it is sent. Any other is refused, and saves nothing. `write_in_parts` is for operations that need not count together; the command and the lab use it.

**Tests.** The case `large-call-of-a-phone-counts-in-part`; `a_call_is_sent_in_one_batch_or_else_refused`.

**Cost.** A game that makes larger calls must split them. A link must last for the largest write, so up to 96 KB in place of 32.

**Not taken.** *Whole calls up to a batch's 1 MB:* behind a proxy that takes the documented 128 KB, one would hold up all later writes. *Edges that keep pieces until the last comes:* a device may send each piece to another edge, so that needs a new protocol.
