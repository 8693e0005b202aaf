# After a long recovery on slow links, batches were held for many seconds more

**How it showed.** Six of 2,000 histories of `driftwood-lab sim --slow-links` agreed after 31 to 35 s, where the simulator allows 30. Carriers still held batches that the keepers had folded.

**Two causes.** An edge that is told "not yet" about a batch asks again after a pause, which doubles up to 4.8 s between keepers, and 9.6 s at a carrier. When keepers in doubt had recovered, both pauses came on top, with idle links.
And the recovery itself was long. An edge in doubt fetches its peers' backlog a page at a time, and was sent all of it, though after a power cut most is on its own disk. With the simulator's small pages that took up to 15 s.

**Fix.** The first batch of each ledger is a probe, whose pause stops at 0.6 s, or 1.2 s at a carrier. When it is settled, all the others are asked about at once.
And a question for a further page names up to 4,096 batches that the asker has.

**Tests.** `batches_that_have_waited_long_are_let_go_soon_after_their_keepers_recover` and `a_keeper_in_doubt_is_not_sent_the_backlog_that_is_on_its_own_disk`.

**Cost.** While a ledger cannot fold, one small question a second or so from each edge that holds its batches. About 22 bytes for each batch named, only if a backlog needs a second page.

**Wrong guess.** The probe alone mended all six seeds, and seemed enough. Two of 4,500 further histories still failed, on the pages.
