# Only keepers count, and an edge shows its own adds

**Overturns** the carriers' sums of [safe-counts](safe-counts.md), and rule 4 of [the proposal](counting-proposal/proposal.md).

## The problem

A carrier summed the batches that it held for a silent ledger, and put the sum in the tree. A clone could give the keepers another body, or the carrier's
disks could be lost. The sum then stood above the ledger for good, and hid honest counts. A second protocol (`shortfall.rs`) made up the difference, and had two open bugs of its own.

The same code showed an edge's own adds over HTTP, and missed five cases: a busy key (30 of 30 adds unseen), a joining keeper, a cluster whose ledgers are all sealed, a stamp from before a change of the layout,
and a total that was heard without its parts.

## Options

| Option | Why or why not |
|---|---|
| Raise the root by each own add (rule 4) | Two stamps on one prior do not add up, the edge's own ledger moves nothing until it passes the raise, and an old stamp undoes a restore |
| Keep bounds in the tree, beside each sibling | Tokens and catching up need no change. But there is no place for a ledger that the layout lacks: a raised root becomes a child when the tree grows, and the add then counts twice. And a keeper with an empty book takes a raised leaf for lost disks |
| **An overlay beside the tree** | Chosen. It has a scope for "all ledgers, present or not", and dies with its disk. A prior that never leaves the edge may count unsafe writes, so a plain add always raises what reads see by its amount |

Phones' batches are no longer counted by carriers at all. That costs a side with no keeper its caps until it heals.

## How the overlay works

- **Priors add up.** Of any set of stamps, the first to be made has a prior that counts none of them. So the least prior plus all the amounts is a lower bound. Each cell keeps up to eight such sums.
  Three stamps of 10 on priors of 1, 2 and 3 now show 31, where they showed 13.
- **A stamp's prior** is the total less what is not on three disks, so it neither waits nor falls to 0 on a busy key. It holds within one restoration, and no longer within one set of disks and seats.
- **An edge remembers what it showed when it prepared its last 1,024 stamps.** Without that, a client that prepares and commits at one cut-off edge sees no rise under a heard total.
- **The overlay ends** when its adds are folded. Only if it is still above the tree six rounds later is it merged in, so that edges agree.

## Wrong guesses

- *That the overlay need never leave its edge.* The simulator refused that in 13 of 600 histories: a wiped edge lacked what its mate had shown. A safe add must also show again after its edge is wiped. So bounds go in the answer to
  an edge that catches up, and to one member of the quorum before "safe". That also replaced a scheme of revisions by which read tokens would have waited.
- *That every add should go on top of its prior.* In a ledger that had lost its three disks, the bound stood above what the seal counted, and hid a phone's safe add (seed 29 of `--seals` with coarse summaries, which passed after this change). A ledger that may have lost its past gets no bound.
- *That the publisher's alarms say whether a list may change.* They also ring at each quarter of a cap, so a phone that took a count from 4 to 7 of 10 was "not current". The edge now asks about the thresholds themselves.
- *That the lesser of a stamp's prior and the edge's total is as good a prior.* It is a lower bound, but no sum of distinct writes, and the simulator's probes rightly tell the two apart.
- *That the lone counts of a book that is gone can be subtracted from what phones are sent.* The total may not have them, as after a seal. Phones are sent nothing new for those cells until the batches are safe, as before.

## A cut-off edge's backlog

Each add was a batch, with entries in the pile, two couriers, the barrier and the withheld counts. A phone's backlog was stored again at each sync.

| Option | Why or why not |
|---|---|
| Keep the index of batches on disk | The only way to bound every case. It touches every user of the pile, and was not built |
| Merge a writer's lone batches each round | Built first. A wiped mate with commits of 3.4 s then never caught up. We take it that each confirmation named a batch that had been renamed since: the test passed once that could not happen |
| **Join 1,024 updates once; drop repeats only while no edge answers** | Chosen. Each update is renamed at most once |

Batches count in any order now, so an edge needs one writer for each ledger, where it took turns among 1,024. Prepared stamps share it, or they could not be joined. That ends the mark that each left for good. One that is never committed leaves a gap instead.

One cut-off edge of three, ten clients, 100 keys, after 10,000 adds to warm up. One run each, a debug build against the release, on a loaded machine:

| Growth of resident memory | `9cbd458` | Now |
|---|---|---|
| 60,000 plain adds | 57 MB | 4 MB |
| 30,000 adds, each prepared and committed | 28 MB | 5 MB |

Still open: batches that have a second copy are not merged, since the merged batch would be unsafe again. See [the known issues](../docs/known-issues.md#other-promises).

## Sets that no keeper has counted

An independent check found what the change had cost beside counts. A delete from a set, prepared on one side and committed on a side with no keeper, was safe and shown by its edge. A device that synced there was told that it was current, and kept the member until healing. The release had removed it. We had thought of the overlay as holding adds, but a set is a tally too.

A cell that merges by max is written as an absolute level, so the reasons to keep a sum from devices do not apply. The options:

- **Merge the safe level into the tree,** so that the whole side sees it. Not built: a book takes a total that it lacks for a sign of lost disks, and the barrier would have to cover carried batches. So other edges of the side still lag, and the promises say so.
- **Send the overlay's levels whenever no overlaid batch is lone.** Not built: one later lone write would hide an earlier safe one after a restart, and a stream of writes would starve it.
- **Store a safe level beside each shown one** (chosen). It fits in the step's prior, which such a cell did not use, so no format changes. A write that a client waits for releases its own levels. All others go in groups, once every batch before the group is safe.

A device's check after a lost disk counts the safe level as held, or it would wait for healing over something that this very edge had sent. The cost was not measured: it is one test for an empty overlay for each risen cell.
