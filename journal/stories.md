# Wrong answers, as tests of real processes

An outside review found fault histories that gave wrong answers at `f6d1824`. The simulator and the audit had passed, because they excused
those histories or never drew them. So each became a test first, and was seen to fail.

## How they are built

[`crates/lab/tests/stories`](../crates/lab/tests/stories) names edges by letters, and runs them on the lab's `Cluster`, which already had every fault.
Phones are the device library. A test sees only HTTP, the library and the `driftwood` command, so it holds under any correct design. Each phone has a
listener, which shows whether a row ever left, even in the middle of a sync. A scene starts in under a second.

Each starts with campaigns 1 to 4, with cap 10. `AB|C` is a partition between edges.

## What they printed at `f6d1824`

| File | History | Gave | Right |
|---|---|---|---|
| `catching_up` | A is wiped, cut off, and has its file from when it was alone | a phone `[]`, as current | no list |
| | … and takes 2 and 4, while B takes 8, on top of 1 | 14 for good | 15 |
| | Two of five are wiped and cut off together (three pairs) | a phone `[]` | no list |
| | An old disk beside an empty one (two pairs) | `[1, 2, 3, 4]` | not 1 |
| | 1 is deleted in `AB\|C`; A is wiped, or restored, in `AC\|B` | `[1, 2, 3, 4]` | not 1 |
| `cli/deploy` | An edge of either deployment reboots while cut off | `catching_up` to a delete | saved |
| `lost_disks` | A phone syncs at a cut-off edge that has a count, which is then lost | `[2, 3, 4]`, safe and current | 1 too |
| | A phone has edits from two lost disks | `[3, 4, 5]`, safe and current | `[1, 3, 4]` |
| | … and the cluster has made edits since | never current | current |
| | A phone has a count from two lost disks | `[2, 3, 4]`, safe and current | 1 too |
| `diverged_edges` | A phone crosses `AB\|CD` to the side that deleted 4 (six variants) | the deleted ad stays | it goes |
| `stamps` | A delete or an update is prepared at A over an unsafe insert, and committed at B; A is wiped | safe, and the row is back | it holds, or is not safe |
| `sealed_ledger` | A phone records 7 for a sealed ledger | safe, and 0; or 22 where 22 was published | 7; 29 |
| `carried_counts` | D carries 10 safe impressions for a ledger across a partition | 0 | 10 |
| | … or 3 and 5, where that ledger had 4 and D's own 100 | 104 | 108 to 112 |
| `full_disk` | An edge with a full disk misses an edit, or a count | the old list for all 90 s | a refusal |

The other tests there passed. They guard against curing too much: recovery without an operator after a pact or a power cut, no reset of a phone while
a copy survives behind a partition, and nothing counted twice by a restored phone.

## Harder variants, as the fixes came

These ran once, by hand, on the same scenes. Only the tests of what they found were kept.

- **All 289 pairs of 17 kinds of edit,** one on each side of a partition, with a phone that crosses it. No row that both sides and their merge list
  ever left. But a device that held the tables kept a campaign whose cap one side had set to 0, if the other had changed its payload. That was fixed.
  What a holder of the view alone cannot know, and what it does about that, is in [crossing-a-partition](crossing-a-partition.md).
- **A ledger that had published 3 lost its three disks, and a new phone brought 8.** It took itself for whole, and counted 8 of 11 for good.
  The summaries that seals now rest on cured that.
- **Random histories** of 3 to 12 edges, with partitions, full disks, reboots, and one or two lost disks a round. With faults drawn evenly, the unfixed
  code passed all 26. With the loss aimed at the side that had just been cut off and written to, it failed 6 of 13. The fixed code passed 66 of 66.

## Wrong guesses

- **That a history needs no waiting.** Healed at once, the second history counted all 15 on the old code. It fails only if the first impression has
  been folded, and the sides stay apart for some seconds. The review saw 9, and we saw 14.
- **That a ledger with nothing published can be destroyed.** It looks like a new one, so sealing it takes `--anyway`. Both cases have a test.
