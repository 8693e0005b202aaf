# Partly open: keepers misjudged a total that the count had passed, in both directions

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

So the first answer is still "safe", and a client over HTTP gets no second one. [The promises](../../docs/promises.md#where-the-promises-stop) show that no design avoids that without the wait. That argument has not been checked independently.

## Doubt within the guarantee

A and B lose their disks, and the stand-in with the third copy returns after the count has passed the total. Its batch should explain the total. It did not, in five ways:

| History | Cause | Now (`loss/unproven.rs`) |
|---|---|---|
| A new add has passed the total | Only a batch that was held back could be credited | Any that is counted while the total is open |
| The phone then sends the missing write again | The same | The same |
| It sends it in a longer batch | Batches were matched by id | By their stamps |
| The keepers restart | The list was only in memory | The first carried batch then vouches for all that was counted |
| A client commits the stamp again at the stand-in | Its copy was taken for a new one | The stand-in offers it as backlog too |

Each of these makes a keeper readier to call a total explained, beyond the guarantee too. We took that side, since the count is then exact either way.

## What is open

Three scripts still end with "safe" for an add of 7 that has passed a lost 5: its own copy comes back from a stand-in, a wiped mate counts it before hearing the total, or the total is of several ledgers.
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
| **Each copy of a batch carries the open totals under which a keeper took it,** and explains none of those | The best that we found. It changes stored batches and messages, and about doubles each batch at a keeper that is behind, where load is worst. It needs several totals for a cell, and does nothing for another ledger's adds. Not built. |
| Take any passed total as explained | Deletes the evidence, two messages and `unproven.rs`, and can never doubt wrongly. "Safe" would then mean that the count is the exact sum of the surviving writes. But it gives up doubt that is reported today. |

Any design that says "only saved" in these three also says so where the two edges are only cut off. So it adds a wait within the guarantee, unless it takes "safe" back afterwards, as above.

## Checks

Two sweeps of 4,400 histories each had no failure, the second with the last fix: 1,200 of `--double-losses`, and 400 each of `--seals`, `--aimed 3`, `--aimed 2`, `--absences`, `--changes`, `--double-losses --slow-links`, `--calm` and the plain kind.
They began at seeds 88010000 and 89010000, and 10,000 higher for each further kind. One run of `storm-with-faults.toml --edges 5 --scale 0.3 --seed 88001` passed, in the development build. `edge/ledger/` grew by 114 lines.
