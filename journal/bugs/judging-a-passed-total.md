# Keepers misjudged a total that the count had passed, in both directions

**Overturned in part:** [phones now wait for a total that seems early, and what was open is fixed](contested-totals.md).

[An independent check](../exact-counts-check.md#are-the-limits-true) found, by reading, two ways in which an add under a lost total is called safe. We scripted each beside its twin within the guarantee (`scripts/passing.rs`).
Both were real. The twins also showed adds put in doubt with only two disks lost, which no sweep had met.

A fix was to delay and doubt nothing within the guarantee, and to cost a return nothing while there is no fault.

## A total that seems early

A read token of over 64 counts brings a keeper all its issuer's totals. Beyond seven ledgers, one of those may be of the keeper's own subtree, and ahead of a neighbour's report. So such a total held nothing back for four rounds.
In the script an add of 3 under a lost 5 was called folded, and the count stayed 5.

| Design | |
|---|---|
| Say "only saved" at once | The simplest, and right for every client. But with no fault, each such read would hold up that keeper's returns on those keys until the next reports. The planted bug `early-total-delays-safe` is this design. We did not measure it under load. |
| Have the read wait for the reports | The add is hidden and called safe as before, by a keeper that has merely not looked. |
| Keep the total in the overlay | The same. |
| **Withhold only "folded"** | Chosen. Nobody waits. The phone keeps the add, and takes "safe" back if the total is lost. A return that meets such a total costs one small record more. |

So a device's first answer is still "safe". [The promises](../../docs/promises.md#where-the-promises-stop) show that no design avoids that without the wait.
An independent check found that a client over HTTP, which gets no second answer, could be made to wait: no promise forbids the 3 s. It now does, and a carrier repeats its inquiry meanwhile.

## Doubt within the guarantee

A and B lose their disks, and the stand-in with the third copy returns after the count has passed the total. Its batch should explain the total. It did not, in five ways:

| History | Cause | First fix, since replaced by [late copies](#late-copies) |
|---|---|---|
| A new add has passed the total | Only a batch that was held back could be credited | Any that is counted while the total is open |
| The phone then sends the missing write again | The same | The same |
| It sends it in a longer batch | Batches were matched by id | By their stamps |
| The keepers restart | The list was only in memory | The first carried batch then vouches for all that was counted |
| A client commits the stamp again at the stand-in | Its copy was taken for a new one | The stand-in offers it as backlog too |

Each of these makes a keeper readier to call a total explained, beyond the guarantee too. We took that side, since the count is then exact either way.

## Adds that explained their own total

Three scripts still ended with "safe" for an add of 7 that has passed a lost 5: its own copy comes back from a stand-in, a wiped mate counts it before hearing the total, or the total is of several ledgers.
Where *another* write passes for the lost one, the promises give two histories that no survivor can tell apart. That does not cover these three. Designs that we worked through on paper:

| Design | Why not |
|---|---|
| Say "only saved" until every edge has answered | The keeper then knows no more than before, and must still answer. |
| Doubt once three seats have new disks | A lost witness looks like an old disk, and nobody outside a pact need know of it. |
| Count no client's batch while a total is open | Delays counting and copying in any ragged partition. A carrier's backlog gets round it. |
| The phone says that it sends a write for the first time | A backup may have sent it, and after a loss most writes are retries. |
| Totals name their writes, or number them by the edge that took them | Exact, but every total and every batch pays for it. |
| Compare the book with its summary's marks | Misses the last second before a loss, and says nothing of a total above the ledger. |
| A global snapshot when a total is heard | A stored copy of the totals for each hearing, and a sum over ledgers. |
| **Each copy of a batch carries the open totals under which a keeper took it,** and explains none of those | The best that we found. It changes stored batches and messages, and about doubles each batch at a keeper that is behind, where load is worst. It needs several totals for a cell, and does nothing for another ledger's adds. [Built later](#late-copies). |
| Take any passed total as explained | Deletes the evidence, two messages and `unproven.rs`, and can never doubt wrongly. "Safe" would then mean that the count is the exact sum of the surviving writes. But it gives up doubt that is reported today. |

Any design that says "only saved" in these three also says so where the two edges are only cut off. So it adds a wait within the guarantee, unless it takes "safe" back afterwards, as above.

A second independent check ruled that all three are wrong answers, though the counts are right and no data is lost. They breach "A sync never calls safe what is in doubt". A narrower promise is no fix, and the two stated
limits do not extend to them, since the keeper knew the total long before the add existed. "Only saved" is allowed in the twins, which are merely partitions.

## Late copies

A keeper that is short of a total writes that total into each batch that a client brings for the cell (`Batch::under`). It is stored with the batch and goes with every copy, by whatever path. Such a copy explains only higher totals.

| Hole | What closes it |
|---|---|
| The add's copy at a stand-in | The stand-in sends a late copy whole, where it would send only the name. A copy that it had already stays as it was. |
| At a mate | The mate hears the totals in the batch before it counts it. The tree hears them once a turn, so a batch costs only its own cells. |
| At the carrier that took it | The answer to its inquiry has the totals. It stores them only if it has told no other edge of the batch, since that edge's total might count on this copy. |
| In folded state that a wiped mate adopts | The unproven updates and their holds go with that state, up to 500,000 of them. |
| A total of several ledgers | It is judged as one at the leaf is, by its sum less this ledger's unproven adds. |
| A restart let one batch vouch for all | The list is on disk. |
| A third copy vouched for a longer batch | The list is by stamp. |
| Two keepers each credited one batch | Evidence is no longer summed. Keepers pass on which copies they were shown, each takes those off its own list, and the best count wins. A search asks its mates twice for that. |
| A higher total replaced an unexplained one | A cell keeps one sum for each total that is still unexplained. |

We first wrote every unproven update to the list as it was counted. `scripts::backlogs` refused that: 3.3 MB written for a backlog of 0.86 MB. A record now points into the pending log, and is filled in only if its batch folds while still unproven.
We also thought of not folding unproven batches, which would need no list. But one dead edge holds up the search, and the ledger's disks would fill. The list itself grows meanwhile, though only by the updates of the cells with open totals.

A folder of storage version 7 has no list. If it is upgraded during a search, what it had counted by then is taken as proved, as a restart could already have it.

## What is open

Another ledger's adds still explain a total of several ledgers. A's add of 7 passes a lost 5, and A holds it back. But A's report takes F's sum past the total, so F drops it and calls its own add of 7 safe. F's report then explains the total at A.
Both keepers knew the total, so no proof covers this. Neither of these designs is built:

| Design | Cost |
|---|---|
| Ask the keepers of every ledger under the node | Messages grow as the square of the ledgers, after a split too. F must not drop the total, or must keep its list, until they have all answered, even with no fault. |
| Reports carry the unproven sums, up the tree | Nothing without a fault, and the likelier fix. But those sums fall as well as rise, so they cannot merge by max as all else in a report does. |

## Checks

Two sweeps of 4,400 histories each had no failure, the second with the last fix: 1,200 of `--double-losses`, and 400 each of `--seals`, `--aimed 3`, `--aimed 2`, `--absences`, `--changes`, `--double-losses --slow-links`, `--calm` and the plain kind.
They began at seeds 88010000 and 89010000, and 10,000 higher for each further kind. One run of `storm-with-faults.toml --edges 5 --scale 0.3 --seed 88001` passed, in the development build. `edge/ledger/` grew by 114 lines.

With late copies, 7,000 histories had no failure, as the code settled: 2,000 from seed 91010000, 4,000 from 92010000 and 1,000 from 93010000. A fifth were of `--double-losses`, and a tenth each of `--aimed 3`, `--aimed 2`, `--seals`,
`--absences`, `--changes`, `--restores`, `--double-losses --slow-links` and the plain kind. `storm-with-faults.toml --edges 5 --scale 0.3 --seed 93001` passed, in the development build. We did not time a return.

Three planted bugs survived at first. One changed nothing, one script sent two batches where it meant one, and one showed that a carrier sent a batch twice for no reason.

Seed 880740 of `--double-losses` ended in a doubt for no reason at `08db9b75`, before [those five fixes](#doubt-within-the-guarantee). It passes in later builds, with and without late copies.
[A later trace](../stricter-judges.md#older-failures-at-their-own-commits) showed that those fixes cure it.
