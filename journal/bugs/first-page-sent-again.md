# A keeper that was catching up was sent batches that it had

**How it showed.** Seed 97502370 of `sim --changes --slow-links`, on links of 10 KB/s, failed with "batches are stuck". No answer was wrong, and given 2 s more it agrees.
That is 32 s after its last change of the layout, and 60 s after its last fault had healed. We logged each message, and the batches in each answer.

1. When the faults healed, at 66 s, the three keepers of one ledger were catching up, with some 120 batches that they could not fold. Each answer from a mate was 34 to 40 KB, and took 5 to 9 s.
2. The layout changed six times until 94 s. Nine such answers were under way during a change, and [were thrown away](slow-links-and-new-layouts.md).
3. The keepers then asked each other again, one mate at a time, until 113 s. Those six answers had 730 batches, and the askers held 727 of them already.
4. They had heard the other edges by 119 s, and had folded by 124 s. That is when the simulator judged. The carriers had let go by 126 s.

**Cause.** A question names the batches that the asker holds only [from the second page on](slow-to-let-go.md). So each mate and carrier sends its first page whole, which is up to 2 MB, and again under each layout.
It needs no change of the layout: in a script, one power loss had 474 KB sent again to a keeper that had all of it.

A wiped keeper was also sent each batch twice on one link. The answer waited at the barrier until its own batches had been delivered by the usual way, and then went whole: 2.9 MB for a backlog of 1.4.

**Fix** (`ledger/replication/paging.rs`). A first question names as many held batches as fit one piece, and counts the rest. Among those, a page brings no more bytes than it would take to name them, and the next question does.
To name all at once would cost up to 100 KB for each peer, though most carry nothing. An answer drops the batches that its receiver has confirmed by the time it leaves, and none is delivered while it is in a long answer.

**Wrong guess.** We took this for the whole cause of the long delays. With it fixed, four of eight known seeds still did not end in 90 s: see [the answers that filled the links](slow-to-let-go.md#answers-filled-the-links).

**Tests.** `a_keeper_in_doubt_is_sent_no_page_of_its_own_backlog` and `a_wiped_keeper_is_sent_a_backlog_once_on_each_slow_link`.

**Cost.** Up to about 15 KB in each first question of an edge that holds a backlog, and one more round trip if it holds more than those name. A peer of `2c0f1acd` honours the names, but not the count.
