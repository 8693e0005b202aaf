# A phone's large call counted in part

**Who found it.** An independent check of the limits in the promises.

**How it showed.** One call took 5,000 coins from a bank and gave one to each player. A new policy refused the first operation, and the others counted.

**Cause.** A call of over 32 KB, or beyond the role's limits for a batch, was silently stored as separate writes. The size was that of the stored updates, about three times what is sent.

**Fix.** A call is one write if it fits in a batch. On a link that drops, or after a 413, a write of over 32 KB goes in pieces of 16 KB. The edge's shell keeps them in memory, and gives its core the request when the last arrives.
Each attempt first asks which pieces the edge lacks. The device picks among those at random, since behind a load balancer any fixed order can send each piece to an edge that has it.

**Wrong fixes.** The first took 96 KB, and refused larger calls. That broke released games. An independent check also found that a call of 90 KB never passed a link that dropped every 80 KB, and held up all later writes and every download.
The second took 76 KB, the least that held the call above, and a link had to last for that. No number cures both.

**Tests.** The cases `large-call-of-a-phone-counts-in-part`, `large-call-is-not-whole-on-a-link-that-drops`, `large-write-never-passes-a-link-that-drops` and `large-write-holds-up-the-views`; `a_call_is_sent_in_one_batch_if_it_fits`, and those in `protocol/src/batch_pieces.rs`.

**Cost.** A round trip for each piece, and up to 32 MB at an edge. An edge that restarts is sent them again, and behind a load balancer each edge may be. An edge of `2c0f1acd` takes no pieces, so there a write of up to 1 MB needs a link and a proxy that carry all of it.

**A call beyond one batch, or beyond its role's limits,** went on counting operation by operation, and is now refused: `a_call_that_fits_in_no_batch_is_refused_and_changes_nothing`. That breaks a game which makes such calls, at the moment of the call and with advice.
The other way needs writes that span batches in the ledgers, and a rule for how a role's limits bind them.
