# Planted bugs: can the checks fail?

`cargo xtask mutants [NAME..]` plants the bugs of `xtask/mutants.toml` in a scratch copy, one at a time, and
prints the tests that fail. The first 40 are listed here, and seven of them needed a new check. There are now 256. All figures are ours.

## How

Patch files were the first plan. They need a build for each bug, which took one to three minutes on our busy
machine, and they stop applying when a line nearby changes. Instead each bug replaces one expression, behind a
switch. So there is one build. A test in `xtask` fails when an expression has moved.

## What caught each

*Seeds* is how many of about 615 fixed seeds failed, with what the first said. *Scripts* is how many scripted
histories failed. **Bold** bugs had no check of their own at first.

| Bug | Seeds | Scripts, and other checks |
|---|---|---|
| phone-reuses-writer | 147: safe, but on no disk | |
| edge-reuses-actor | 125: safe, but on no disk | |
| edge-reuses-writer | 125: safe, but on no disk | |
| edge-trusts-any-disk | 24: safe, but on no disk | 1 |
| fold-at-two | 6: a write is lost | 4 |
| **fold-while-in-doubt** | | 1 |
| batch-counted-whole | 375: above all written | |
| outdated-answer-counts | | 1 |
| restart-keeps-answers | | 1 |
| carrier-lets-go-early | 139: safe, but on one disk | 1, and calm seeds |
| phone-lets-go-early | 23: a write is lost | 4 |
| adopt-without-covering | | 1 |
| **unfolded-not-awaited** | | 1 |
| doubtful-mate-believed | | 1 |
| empty-ledger-restarts | | 1 |
| batch-safe-at-one-copy | 504: safe, but on one disk | 13, and calm seeds |
| write-safe-at-one-copy | 459: safe, but on one disk | 1, and calm seeds |
| any-answer-is-a-copy | 174: safe, but on one disk | |
| restart-makes-batches-safe | 6: safe, but on one disk | |
| safe-above-a-gap | | The device's own tests; nothing in the simulator |
| safe-above-a-lost-past | | 1 |
| unsafe-edits-to-devices | 457: safe, but on one disk | 1, and calm seeds |
| restart-makes-edits-safe | 3: a phone differs after healing | |
| add-instead-of-max | 465: above all written | 11, and calm seeds |
| totals-leave-early | | 1 |
| heard-totals-not-saved | 163: a count went backward | 1 |
| **own-batch-not-awaited** | 5: updates do not fold | 1 |
| reports-ten-times-rarer | | Calm seeds |
| catch-up-skipped | | 3 |
| catch-up-from-one-mate | 13: caught up, but lacks what a mate had | |
| **catch-up-without-siblings** | | 1 |
| **catch-up-takes-old-answers** | 5: caught up, but lacks what a mate had | 1 |
| **token-ignores-lineage** | | 1 |
| removal-dropped-in-repair | 129: edges differ after healing | |
| removal-dropped-on-phone | 118: a phone differs after healing | Calm seeds |
| cursors-united | 14: a phone differs after healing | |
| no-fsync | | Real power losses, of a phone and of a lone edge; the audit |
| witness-always-vouches | | `load` under every fault: a backward read |
| reply-before-commit | | The edge's tests with a full disk |
| **read-before-commit** | | A waiting read, and a write that a full disk refuses |

## What we learned

**Random seeds miss most of the ledger's recovery rules.** Each needs two or three faults in one order. Only
scripts catch them, and [the model](model-checking.md) shows why each rule is there.

**Checking a word when it is said is far stronger than checking the end.** "Safe" is compared with the disks at
that moment, and that is what fails first for ten bugs.

**A failing seed can be luck.** catch-up-takes-old-answers was first "caught" only because it shifted a history
into an unrelated failure, and own-batch-not-awaited only by a side effect. One seed caught
catch-up-without-siblings, and after a change elsewhere none did. We wrote scripts for all three.

**`load` under every fault passed with no fsync, and with replies before their commit.** Our guess is that mates
hide it: safe takes two copies, and it cuts the power of one edge. Those bugs need the tests with one replica.

**Folding while in doubt loses nothing** that we could find. It starves the keeper instead: each fold outdates the
answer that it awaits, so it never recovers under steady writes.

## A second guard hides the first

When all 142 bugs of that time were run, six survived. In three, a later fix had added a second guard that covered for the planted bug in every history that we had. One had been caught only by two seeds, whose histories had shifted. No history reached another.
And one was caught by a test that `cargo xtask mutants` did not run. Four now have a scripted history of their own. `write-safe-at-one-copy` now removes both of its guards. Neither is redundant: one asks whose disk has the edit, and the other whether the edge's earlier edits have
a second copy too. `edit-safe-before-an-earlier-one` removes only the latter, and has a scripted history.

## Eight survivors of a later run

| Bug | What catches it now |
|---|---|
| member-counts-before-every-mate-knows | A safe edit is missing, after the mates' acknowledgements of an absence were lost |
| member-vouches-for-an-edge-in-doubt | A safe edit is missing, after a wiped edge restarts and asks its wiped mate again |
| tie-of-lineages-leaves-no-trace | A safe edit is missing, when a seat's second edge is founded by mistake and wins the tie |
| founding-is-never-overruled | The same script, and an older one. The simulator had been setting the flag afresh at each step, which covered for the bug |
| seal-subtracts-unfolded-updates | A count is short. It had only seeds as its checks |
| writer-changes-ledger | An add is only "saved" while an edge is silent, since it waits behind a gap that needs a roll call |
| move-settles-early | The steward's own test, which its `checks` did not name. No simulated history shows a loss from it |
| hidden-updates-begin-no-epoch | A script that watches the epoch itself |

The last guard may be redundant. Keepers now begin an epoch themselves when they put an update under a lost total in doubt. They do not
in a sealed ledger, and the script uses that. But in 20 variants of that history, six of which hid its update, a phone ended with the edges' count, with or without the
bug: a seal begins an epoch too, and a phone is told that the update is in doubt. We have no proof that this always suffices, so the guard stays.

## Two that later fixes hid

`shortfall-asks-one-keeper` survived once keepers compared their totals, since they then seldom differ. It has a unit test. `question-waits-behind-a-finished-answer` took 10.6 s against a limit of 11.1. The limit is now 8.3 s, and the sound code takes 6.3.

Of all 240 that there were at `dd5b1c6`, only `gap-filled-in-doubt` survived. Its script looked only at the final counts, which a later guard puts right: we think, the keepers' comparison of their totals. It now also looks at whether the gap was filled.
Later `safe-above-a-lost-past` survived, once edges no longer called a batch behind a gap safe. The device's own guard now has a unit test.
`new-edge-writes-to-its-empty-book` survived its first run. Its script cut off a new edge that would not have written to its own book anyway, and now tries one that would.
