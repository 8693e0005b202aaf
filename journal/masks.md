# Masks above a left join

**The problem.** An independent check found that `CASE WHEN is_listed THEN number END`, beside a `LEFT JOIN` of a table, sent its holder every unlisted number (`left-join-sends-a-column-that-the-view-masks`).
A left join is above the cut, and the optimiser leaves all expressions above it.

| Option | For | Against |
|---|---|---|
| Push one-sided expressions below the join | Hides every such expression | Each holder compiles the plan itself. A new plan is a new edition, so released applications would get no rows of any such view, even of `COALESCE(title, 'none')`. |
| Refuse such a file | A few lines | Files in force go on leaking. |
| Stop serving such a grant | Closes files in force | An upgrade stops harmless views, such as `price * quantity`. |
| **Send a stand-in** | Released holders read it, and files in force are closed by upgrading the edges | Hides only what a constant can stand in for. |

**Chosen.** Stand-ins, and a refusal of new files for the rest. For each column that the view does not show, the edge tries null, a plain value, and each constant that it is compared with and its successor.
It sends the first for which every expression over that column gives the same. So a stand-in cannot change a view, whatever the expression. The random graphs and the comparison with SQLite run through it.

**What it took.** A holder may have a row from an earlier edge beside its masked form. Operators count rows as bags, and nothing is masked under a fold or a top, so both give one row.
An edition does not name what stands above the cut, so a later file could need a value that devices hold only a stand-in for. `apply` refuses that, unless the view is sliced, and so verified by checksums.
A preview ignores hidden columns in what is asked of it, or a holder could guess at them.

**Wrong guess.** That a key could be hidden by a hash on both sides. It has no secret, and an earlier edge's rows would not match a later one's.

**Left.** The columns that `ON` sets equal are sent, as those of a tally's key are. A file in force still sends the inputs of an expression that no constant stands in for; `driftwood check` names them.

## A mask that comes back

An independent check of this change found a wrong answer that it had caused (`phone-keeps-a-masks-constants-after-two-applies`). `apply` compares a file only with the one before it. A phone that missed a file in between
kept its stand-ins under the same edition, and showed null for a number that the view now had. I had seen that path, and wrongly taken it for negligible: going back to an earlier form of a view is what an operator does to undo a change.

A device now fetches a view again whenever the file that it follows needs values that the held one hid. An application of `cd8b256e` cannot know that (`earlier-game-keeps-a-masks-constants-after-two-applies`).

| Option for those | Against |
|---|---|
| Put the mask in the edition | They would get no rows of any masked view, and nothing would tell them why. |
| Mask only slices, which checksums verify | Every file in force that masks a servers' table would leak again, in plain use. |
| Add a dot for the mask to each derivation, and kill it when the mask changes | The only cure that needs no refusal. But the edge must then send every row again to a cursor that has passed them all, in packs too. Not built. |
| **Keep the masks of all earlier files in the charter, and refuse a file that meets one** | Chosen. An edition that was once masked can never come back under another mask, even if no such application exists. |

No stored record changed. A superseded file could already list the signatures of its views, and a mask is one more, under the view's name and edition with a space between. Earlier releases find no view of that name, and pass it on.
A file that an earlier command has superseded lists none, so today's devices still check for themselves (`phone-keeps-a-masks-constants-after-an-earlier-commands-apply`).

So a file that adds a mask still cannot be undone as it was (`file-that-adds-a-mask-cannot-be-undone`). The plan now warns of it, as of every other final change, and names the form that can be undone. To take the earlier file would give those applications a wrong answer.
