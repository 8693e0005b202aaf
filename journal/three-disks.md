# A total leaves an edge only when its writes are on three disks

## The problem

Totals merge by max. Until `9cbd458` a total left its edge once the batches under it were *safe*, on two disks. If those two were lost, the total lived on at other edges, stood above what the ledger
had counted, and hid as many later adds. `sim --double-losses` met that in most histories, and a 400-line search (`ledger/excesses.rs`) could only report it. [The proposal](counting-proposal/proposal.md)'s rule 3 removes the cause.

## What was built (`ledger/barrier.rs`)

A batch that the tree may count is *exposed* until two other edges' present runs have it, or it is folded. Exposed batches are numbered in order. A message with totals takes the next number when it is made, and goes when no earlier batch is exposed.
So it waits for a fixed set of batches, and no load can starve it.

| Way out | How it obeys |
|---|---|
| Reports, comparisons, answers to carriers, catching up, adoption, summaries, totals for a read token | The barrier |
| Totals that a carrier has a member keep | They passed the barrier at the keeper. They pass it again only if the carrier has exposed batches of other ledgers |
| A stamp's prior | It cannot wait, so what the exposed batches add is subtracted (`durable_totals`) |
| A read token, and a phone's claims | Only compared, and never merged |
| A backup | A restore keeps books and batches, and erases the tree |
| A given-up book | Only its folded part |
| Phones | They are still sent safe counts, and give none back |

## Options

**Who is the third disk.** A mate, if it answers. If it is silent or suspect, a stand-in at once, and otherwise after 450 ms plus the edge's patience, so that overload sets off no more copies.

**How a mate learns of the third copy.** Keepers that are sent a batch used to ask each other about it 150 to 300 ms later. Every roamer's answer would have waited for that.
Asking on demand takes a round trip after the roamer has come. We chose a note with no answer (`Offered::Held`), which each of the two sends as it stores the batch.

**With a keeper away,** the first keeper finds the stand-in and tells the other (`Offered::Durable`). Our first version sent that note only when a stand-in confirmed. Under a pact the first keeper folds before any stand-in does, so its partner waited for its own slow question.
Simulated roamers, at up to 20 ms a hop and 200 adds a second, 20 returns each:

| Keepers away | Median wait, ms | Worst |
|---|---|---|
| None | 45 | 100 |
| One, first version | 332 | 359 |
| One, with the note on folding too | 60 | 98 |
| Two | 69 | 99 |

**A side of two** has no third disk, so it is enough that the receiver has the batch. The receiver must then hold its own totals back in turn.
- *Every carried batch is always exposed:* simple, but each carrier's reports would wait for its roamers' batches, and a dead ledger's backlog would need two more copies. Rejected.
- *The message lists the batches:* unbounded in a long split. Rejected.
- *The message has a flag,* and its receiver exposes all that it carries. Chosen. It is used only when the sender has no other live link or has waited 450 ms, so a healthy cluster never sees it. One record on disk carries the duty over a restart.

**Ended runs.** The flag names the receiver's run. Without that, a report that was on its way while its receiver was wiped gave the successor a total whose batch was on one disk.

**Superseded disks.** The model makes an old disk forget its totals. We do not need that. A disk has, in the same commit as each total, every batch under it that is short of three disks, and after any start all of those are exposed again.
`an_old_disk_brings_no_total_without_its_writes` plays it. Forks are outside the guarantee.

**A slow receiver.** In a cluster of three, a wiped edge whose commits take 3.4 s caught up in under 70 s before, and did not with the barrier: each answer first waited for that very edge to confirm the newest batches.
So up to 32 KB of batches now go in the same envelope as totals that have waited 450 ms.

**Repair.** When a peer starts again, the batches that it held are exposed again, so a lost third copy is replaced. A retired edge counts as no copy.

## What it does not cover

A folded batch is never exposed. So what a pact folds, or a cluster of one or two edges, has fewer than three disks. We kept the triggers of a pact (4 MB, about 2,000 batches, or ten minutes), as [the objections](counting-proposal/objections.md) ask.

## A wrong guess about priors

We first took a prior as the node's total less all that the exposed batches add. That is a lower bound, but the simulator found it "counting a write twice": the total need not have those batches yet, so the difference was no sum of writes at all.
A prior is now built from the leaves: each book's count less what it has counted of exposed batches, plus the siblings' totals.
