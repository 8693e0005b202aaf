# A sync was called current or safe on the word of one request, and one writer

**Who found it.** Independent checks of returns and of edges, and a check of the fixes for overload.

| How it showed | Cause | Fix | Case |
|---|---|---|---|
| 30 impressions before a reboot and 30 after it reached a cap, and the list was current with the campaign | The edge weighed each writer by itself | It sums all writers whose batches are not shown, and weighs once | `rebooted-phone-is-current-without-its-own-batch` |
| The batch that reached a cap was in the first of two requests | Only a request with downloads is weighed | A sync is not current while an earlier request's updates are unsafe | `first-request-of-a-backlog-is-never-weighed` |
| A check after a stale list made the sync current | The verdict came from the last reply | Each download keeps the verdict of the reply that ended it | `second-request-calls-a-stale-list-current` |
| After `stop-waiting`, 30 impressions vanished under a total of 100 | An empty book counts from 0, and any batch that it had counted passed for shown | `Delivery::visibility` says in one place whether a batch is shown, and a book without its past shows none | `phone-is-current-past-its-cap-after-stop-waiting` |
| The same for an add over HTTP | The edge stamped it for that book | It stamps for another ledger | `edge-that-stopped-waiting-hides-its-safe-adds` |
| A sync was safe, with an earlier write of 500 on no edge | By design, the next write ended a doubt's hold on `safe`, against the promise | Only `discard` ends it, as for a refused write | `sync-is-safe-with-an-earlier-write-in-doubt` |
| A long check gave up after a first edge had only said "catching up" | Any session that ended stopped answers from counting as progress | Only one that follows an answer does | `sync-gives-up-its-check-after-a-late-edge` |

**Options.** For the backlog, the last request could have named every unsafe writer. But a request holds a bounded number of them, and edges of earlier releases would not weigh them. The device's own rule needs neither.

**Cost.** A backlog of several requests is not current at an edge that cannot make it safe, even if it changes no list. A game with writes in doubt must discard them before a sync is safe again.
Nothing stored changes its form: the empty run that already followed the runs in doubt now means "not discarded".

**What is left.** A cluster of one ledger has no other to stamp for. And a keeper without its past does not tell an edge that carries a batch to it.
