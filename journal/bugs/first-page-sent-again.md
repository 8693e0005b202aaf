# Open: a keeper that is catching up is sent a page of batches that it has

**How it showed.** Seed 97502370 of `sim --changes --slow-links`, on links of 10 KB/s, failed with "batches are stuck". No answer was wrong, and given 2 s more it agrees.
That is 32 s after its last change of the layout, and 60 s after its last fault had healed. We logged each message, and the batches in each answer.

1. When the faults healed, at 66 s, the three keepers of one ledger were catching up, with some 120 batches that they could not fold. Each answer from a mate was 34 to 40 KB, and took 5 to 9 s.
2. The layout changed six times until 94 s. Nine such answers were under way during a change, and [were thrown away](slow-links-and-new-layouts.md).
3. The keepers then asked each other again, one mate at a time, until 113 s. Those six answers had 730 batches, and the askers held 727 of them already.
4. They had heard the other edges by 119 s, and had folded by 124 s. That is when the simulator judged. The carriers had let go by 126 s.

**Cause.** A question names the batches that the asker holds only [from the second page on](slow-to-let-go.md). So each mate and carrier sends its first page whole, which is up to 2 MB, and again under each layout.
It needs no change of the layout: in a script, one power loss had 474 KB sent again to a keeper that had all of it.

**Not fixed.** We found it after the last fixes. In `Peer::ask`, `held` can be taken from `carried_from`, and not from `next_carried`. With that from the last layout on, this history agreed in 18 s, and the script passed.
With it from the healing on, seed 97510122 passed too, and 97500088 did not. We ran no other tests on it. Each first question would grow by about 22 bytes for each batch held, up to 100 KB, even to an edge that carries none.

We cannot tell whether seed 27000146, whose batches were once stuck, met this.

**Test.** `known_issue_a_keeper_in_doubt_is_sent_the_first_page_of_its_own_backlog`.
