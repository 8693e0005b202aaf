# `ledger doubts` listed a write that its phone was not told of, and was right

**How it showed.** In 2 of 13 seals of [an independent check](../exact-counts-check.md#stories), the report had one write more for a writer than that phone's `in_doubt`.

**The trace.** Each phone there adds 1 to a key of its own in each write, so the kept histories give these. Which write the carrier brought is inferred from the times.

| | Seed 4 | Seed 12 |
|---|---|---|
| Writes stamped for the lost ledger | 1 to 12 | 1 to 12 |
| In the summary (published, less `missing_max`) | 1 to 5 | 1 to 4 |
| Synced at a carrier just before the split | 6, 0.3 s before | 5, 0.5 s before |
| Synced next, at a keeper, and lost | 7 | 6 |
| In doubt on the phone | 8 to 12 | 7 to 12 |
| In the report | six | seven |

A carrier asks whether a batch is folded 1 s after it takes it. A phone that syncs again sooner hears "folded" first, and lets go. If the keepers are lost in between, the carrier has the only copy,
and hands it to the sealed ledger.

On real processes of `64657575`, we had a phone sync one write, hear that it was folded, and then lose its ledger. The report listed it in 3 of 6 runs in which it went by way of a carrier, and in 0 of 6 in which it went to a keeper.
In the other three it was counted, and nothing was in doubt. Two earlier forms of that story, whose write touched no busy key, listed nothing: the key must have more published than summarized.

**Why neither side is wrong.** "Folded" was true when it was said, and it is promised only until all three disks are lost. The phone also goes on calling its next write folded, which is lost outright.
The report must have the write, since the published total may hide it, and `missing_max` would be false without it. Nor can a keeper tell whether the phone has let go. So the two are of different sets of writes,
and the check's equality was too much to ask. The simulator has always checked that the report has all that phones are told.

| Way to make them equal | Why not |
|---|---|
| Leave out what only a carrier brings | A hidden write would go unreported |
| Tell the phone | It would have to remember each writer that it has finished with, for good, and the book each writer's runs in doubt. It would then hear of the folded write that survived, and still not of those that were lost |

**What changed.** The documents say what each number covers. `the_report_has_a_write_that_a_carrier_kept_even_if_its_phone_had_let_go_of_it` plays the history with a phone that has let go and one that has not.
The write is hidden in both, and the report is the same.
