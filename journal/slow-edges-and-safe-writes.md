# A slow edge delays only what it alone has

**Overturns** "only silence excuses" in [watermarks](watermarks.md), and the first item of "not done" in [stragglers](stragglers.md).

## The problem

300 real edges of `33facc9d` took half of the target's rate on 100 machines. From the tenth second on none was current, before any fault. Their statuses, read every 2 s, gave three causes.

| Cause | Seen |
|---|---|
| A carried batch waited for one slow keeper, in a queue of thousands of questions. One late batch takes "current" from every edge. | 197 of the 300 blamed their own batches at least once from 10 to 50 s, and edge 237 one batch for 40 s. |
| A ledger's reports were as old as the evidence about its slowest keeper. | 26 edges called themselves stragglers. Two ledgers in a hundred had two such keepers. |
| Among 1,000 edges, a tenth came back from a power cut. Their watchers returned to them, and their mates stopped excusing them. | 92% were current while they were dead, and none for the 25 s after. |

## The rule

A safe write is on two disks. So whoever is excused, the other holder must owe it.

| Excused | For | Who owes the write then |
|---|---|---|
| A straggler that is slow itself | Batches that are not safe, or that a prompt mate has. Its hellos name the rest, and are dated by their arrival, if the receiver has a prompt mate, and knows of no slow mate of the sender. | That mate, by its hellos |
| A mate that has been quiet for 1 s, owed nothing, and whose fellows are prompt. Only in reports, and not for the edge's own pages. | Everything | The other mate; or a carrier or stand-in, which is told when no mate has its batch (`is_sole`) |
| A carrier that is a straggler, or has just stalled | Batches that are not safe, or that [a prompt edge](bugs/slow-carrier-left-its-backlog-to-a-dead-edge.md) carries too | That edge |

Beside that:

- A carried batch that has been owed for 550 ms is named to another keeper too, ahead of every queue, and then to the third. One that answers that it lacks the batch is sent it. A backlog of more than four for one ledger is left alone, and so is a keeper that is known to be slow. With 32, three slow keepers did not drain their backlog in 45 s.
- A watcher stays with its present contact until an edge that has restarted says that it is current.

## The options

| | For | Against |
|---|---|---|
| Trust any two keepers | No new message | A safe write may be on one keeper and a carrier. Fails the script below. |
| Every carrier owes a batch until it is folded | No new field | It learns of that 600 ms later at best, and never beside a slow third keeper. |
| A straggler calls nothing safe on another straggler's word | Exact, once both have said what they are | Costs "safe" where both mates are slow, and a stall comes unannounced. Not built. |
| Move a carrier's whole queue to the quickest keeper | Covers backlogs | A keeper whose queue is empty looks quick again, and a slow uplink would carry everything three times. Not built. |
| **The table above** | One slow edge is exact. Two slow keepers of a ledger name what only they have, but are dated as before. | If both holders stall at once, a write is owed only from when either speaks, as if both were silent. |

## Wrong guesses

`no_edge_is_current_without_a_safe_add_that_no_prompt_keeper_has` failed four designs of the stand-in's part. In each, a keeper stalled with a batch that only a stand-in had too.

- That a stand-in need owe nothing, since the keeper's hellos tell of the debt. A keeper whose turns take 1.5 s can pass for silent. That hole was in the earlier rule too.
- That each answer "I alone have it" may date the debt afresh. It then never grew old.
- That the same held for a keeper which says that it is stranded.
- That the word may follow the offer in a message of its own. The simulator delivered it first.

**That extra copies would be few.** The first design sent an overdue batch whole to both other keepers, and had a straggler call each batch stranded that it knew no mate to have. On 300 real edges, of which 61 were stragglers,
a healthy edge then sent 26 batches a second to further keepers, and went around a keeper 45 times, beside 11 roamers. Now only names go out of turn.

Dating every debt of a straggler by the hello's arrival made an old one seem 1.5 s newer, the length of its turn. So only a debt of under 450 ms is dated so.

The simulator's judge also objected to seed 66 of the days' histories, on one commit on the way. An edge that lacked a tied write lowered a stamp's prior of 4 to its own total of 1, which was that very stamp, and showed 2 where 5 were written.
That is in `OwnAdd::cap_priors`, is older than this change, and never shows more than was written. It is not mended, and no fixed seed reaches it now.

## On real machines

**The aim of 99% was not met.** Each figure is of one run, of `6c2dc013`, which has the first design of the copies above, dated two slow mates by arrival, and has other changes. Its machines lost 16% of their time, where those of the first runs had lost 7 to 11%.

| | `33facc9d`, on the same machines | `6c2dc013` |
|---|---|---|
| 300 edges at half the target, before any fault: current; an edge's CPU, ms/s | 0%; 430 | 0%; 430 |
| 1,000 edges at 6,700 returns a second, before any fault: current | 2 to 16% | 42 to 92% |

Among the 300, several ledgers had three stragglers for keepers, so no rule here could have made them current. Among the 1,000, 21 edges were lasting stragglers, and hardly any status blamed one or its ledger.
Nearly all blamed the top level's totals, whose median age was then 5.2 s, against the 4.8 allowed. In the simulator, three of 54 edges that take 2.8 s for each turn now take "current" from no other.

## What stands in the way

- **The margin, among many edges that are each a little slow.** A wave takes 2 s and a mate's hello up to 0.8, and the top level is as old as the worst of 333 ways. Shorter waves, or earlier deadlines, would buy margin with CPU. Neither was tried.
- A ledger of which two keepers are seconds behind with their reading, or all three are slow.
- An edge that has just become slow is still a third of the cluster's way to some totals, until it has called itself a straggler and its watchers have moved.
- A carried batch that is delivered after more than 1.5 s still takes "current" from all for about 4 s. A reader may hold the keeper's report from just before, and no carrier can know that it does not.
