# A summary with every mark

**Changes** [counting-after-a-seal.md](counting-after-a-seal.md), where a seal held a summary of at most 16,384 writers.

## The problem

A summary was sent whole, at 10 KB/s, and a seal put it in the charter. So it had to be small, and beyond 16,384 writers it kept only the highest mark in each bucket.
A seal then left out safe updates of the other writers, and `ledger doubts` could miss or repeat some. Naming all 280,000 writers of the busiest ledger took 3.6 MB:
six minutes at that rate, and five such seals would not fit in a charter.

## Sending it

| Option | |
|---|---|
| The holder adopts the book as a keeper does, by digests of 1,024 buckets | A round of a storm changes nearly every bucket, so each exchange would be the whole book. The holder would also need the marks in memory. |
| The holder stores one record for each mark | A fourth to sixth random write for each return. |
| **A log of pages, which the holder appends unread** | Chosen. One write a page. The sender begins a new log once the old is twice the marks, so the holder never compacts. |

A page has all that has changed since the last page that was acknowledged, so none is ever sent again, and any may be lost or overtaken. A new log lists 1 MB of marks in a round, and has totals only
once it has listed all. The holder keeps the old log until then. Pages pass [the same barrier](three-disks.md) as other totals.

The budget of 10 KB/s now pays only for the totals. With the marks in it, 670 returns a second would outrun it for good. By calculation they are 17 KB/s, against 6.7 MB/s of batches.

## Using it

| Option | |
|---|---|
| The charter names the summary by its digest, and each keeper holds it beside the book, as before | The book's totals would mean one thing with the summary and another without. A keeper that could not get it would have to wait for good, or change the charter. |
| Only the keeper that makes the seal takes it, and the mates adopt its book | A mate that is alive would give up what it has folded since the summary. |
| Every counter starts a new generation | A phone that stays offline over a seal would have all its writes in doubt, and a restore would lose the old totals. |
| **Each keeper merges the summary into its folded state** | Chosen. The book is then an ordinary one: its marks stop double counting, and adoption recovers it. Nothing is unsound if a keeper never gets the summary. |

The charter holds the published totals, the summary's totals and its digest: under 100 bytes in the test of 20,000 writers and one key. Only keepers can now say what is in doubt, so an answer to a carrier lists it.

Each span of the summary is marked a second time, under a derived writer. Without that, a keeper could not tell an update that the summary has from one that was added since, and nearly every returning phone
would hear that its last batch is in doubt. It doubles the marks of a sealed ledger, which takes no new writers.

If every copy of the summary is lost, the keepers count from nothing, and the search for lost totals puts in doubt what the seal's totals hide.

Old summaries cannot be merged, since they name writers by parts of their ids. They stay in the charter and are judged as before, from bytes that `9cbd458` wrote in the tests.

## The report

`ledger doubts` went by the seal alone, so it missed what an old disk's totals hid later. A sealed book now keeps the greatest lost total of each key, and mates copy that. The report lists all that was added to such a key since the summary,
and the writers that have notes. That includes updates which were called safe before the disk turned up: they are hidden too, and `missing_max` would be false without them.

## At 280,000 writers

The test of 20,000 writers was run with 280,000, in one thread, in memory, on a busy machine and in the development build. Every count was exact, nothing was in doubt, and the seal stayed under 100 bytes.
The three keepers together took 4.0 and 5.5 s to take up the seal. So each stops for over a second, once, while it writes two marks for each writer. A page of `ledger doubts` took 0.5 s, since it looks up each writer's note.
An edge that catches up gets a summary in one answer, as it gets a mate's book. Neither is in pages yet. The bytes that pages take under real load have only been calculated.

## What went wrong

- **A write of two adds was called folded, though a total hid the first** (seed 31000131 of `--seals`). A game knows a write by its last update, and doubt was by update. It is now by write.
- **A live keeper's seal published a write that only its own disk had.** That was harmless while the charter had its mark too. A keeper's own summary is now only its folded state.
- **A keeper without the summary listed a live book's whole count as in doubt,** since it took the seal's totals to stand above nothing. Keys are now listed only for the reasons that phones are given.
- **A seed with a stamp on top of the lost total failed** (31000169 of `--seals --slow-links`, before totals waited for three disks). The total was found only after adds under it had been called safe. It was not traced further, and 8,300 later histories had no failure.
- **A guard was needless.** It kept a keeper that was still being sent the summary from calling anything safe. But to such a keeper the seal's totals are an excess, and the search already holds back what lies under them.
