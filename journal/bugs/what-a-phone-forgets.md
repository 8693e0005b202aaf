# A phone forgets a refusal, and an erased slice's counts

**Who found it.** An independent check of the limits in the promises. Both were stated as limits with no proof. The first [is fixed](phones-that-go-back.md#refusals). The second [is fixed](what-a-phone-keeps.md#the-counts-of-earlier-claims).

**A refused write counts after a restore.** Only the phone knows of a refusal. Its backup offers the write again, and an edge takes it if the policy has gone. A game that made the write anew has then doubled it.
A fix needs keepers that note a refused run in the writer's mark, and an answer for such a run other than "counted". Test: `known_issue_a_restored_phone_delivers_a_write_that_was_refused`.

**A capped row returns with earlier claims.** A phone erases a slice's counts with the slice. Back on those claims, an edge that is behind sends lower ones.
A fix needs the counts sealed, so that only an edge can give them back to those claims. Test: `known_issue_a_phone_that_returns_to_earlier_claims_has_forgotten_their_counts`.
