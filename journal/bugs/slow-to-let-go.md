# After a long recovery on slow links, batches were held for many seconds more

**How it showed.** Six of 2,000 histories of `driftwood-lab sim --slow-links` agreed after 31 to 35 s, where the simulator allows 30. Carriers still held batches that the keepers had folded.

**Two causes.** An edge that is told "not yet" about a batch asks again after a pause, which doubles up to 4.8 s between keepers, and 9.6 s at a carrier. When keepers in doubt had recovered, both pauses came on top, with idle links.
And the recovery itself was long. An edge in doubt fetches its peers' backlog a page at a time, and was sent all of it, though after a power cut most is on its own disk. With the simulator's small pages that took up to 15 s.

**Fix.** The first batch of each ledger is a probe, whose pause stops at 0.6 s, or 1.2 s at a carrier. When it is settled, all the others are asked about at once.
And a question for a further page names up to 4,096 batches that the asker has.

**Tests.** `batches_that_have_waited_long_are_let_go_soon_after_their_keepers_recover` and `a_keeper_in_doubt_is_not_sent_the_backlog_that_is_on_its_own_disk`.

**Cost.** While a ledger cannot fold, one small question a second or so from each edge that holds its batches. About 22 bytes for each batch named, only if a backlog needs a second page.

**Wrong guess.** The probe alone mended all six seeds, and seemed enough. Two of 4,500 further histories still failed, on the pages.

## A ledger could be left without a probe

**How it showed.** In the simulator's sweeps, a few carriers still let go some seconds late.

**Cause.** A batch became the probe only if it was the first when its own answer came. If the first was then settled without having been the probe, all others sat out their pauses.

**Fix.** Each round asks each peer about the first waiting batch of each ledger. The test is `a_carrier_lets_go_soon_whichever_batch_came_last`.

## Answers filled the links

**How it showed.** Seeds 510000033, 140000036, 140000205 and 97502370 of `sim --changes --slow-links` did not end their changes in 90 s. We counted each link's bytes by kind of message.
In three of them, most were answers to "do you have this batch?". Single ones had 57 KB, which is 6 s of such a link, so hellos came late and links seemed dead.

**Cause.** The link's window holds back questions, of 22 bytes, and not their answers, of 200 or more. With 200 batches that wait, one question each in 4.8 s takes 8 of a link's 10 KB/s, and so delays the catching up that they wait for.
An answer also named every admitted batch that overlapped its own. A phone that is not told "safe" sends ever longer batches over the same updates, so that grew with the square of their number.

**Fix.** A live peer is owed no more answers than it has given in a round, or three pieces' worth if that is more. Only three pieces' worth of questions are *repeated* in a round, and the one that this holds up longest is a probe.
Overlapping batches are named only in an answer on which the asker may fold. The four seeds then ended their changes in 32 to 59 s, and agreed 3 to 13 s later.

**Test.** `a_backlog_that_cannot_fold_yet_leaves_most_of_a_slow_link_free`.

**Cost.** A backlog begins to drain at about 500 batches a round trip, where it began at 2,048. It gets there after a few round trips, if those take well under a round.
