# Under a total of several ledgers, adds were wrongly called safe

[Judging a passed total](judging-a-passed-total.md) left two wrong answers. Both need three lost disks of one write, or both of a pact.

## "Safe", and later "in doubt"

For four rounds a keeper took such a total to be only ahead of its reports, and withheld "folded" but not "safe". Now there is one kind of hold, and a phone waits within its sync, at a carrier too.
We deleted the second kind of hold and its stored records, and the keeper's guess whether disks had been lost (`is_trusting`). We noticed that the guess held nothing back any more when its planted bug survived.
But it had also decided when the mates are told of the total, and a script failed without it. They are now told of any total that outlasts the round's reports.

With no fault, only a read token of over 64 counts, beyond seven ledgers, is known to bring such a total. The 100 calm histories of CI now assert that no batch is held back.

## Another ledger's add explained the total

A keeper set its own ledger's late adds aside, and took any rise in another ledger for the missing write. Only the last of these designs was built.

| Design | |
|---|---|
| Ask the keepers of every ledger under the node | It needs no new message. But a ledger that is cut off cannot answer, so totals that reports explain would stay open through a partition. And each keeper that is asked must ask in turn, so messages grow as the square. |
| Gather unproven sums in the roll call | Every add under an early total would wait for every edge. Other keepers would not know that their adds are late. |
| Publish no late add until the total is decided | The least code. But one dead edge would stop those counts, within the guarantee. |
| Two rising sums for each ledger, late and proved | One keeper's copy may be late and its mate's not, and their maxima then never cancel. Nothing says when the sums may go. |
| A register for each ledger, in reports | Totals also travel in answers to carriers, lookups, comparisons and catching up, all of which overtake reports. |
| **Evidence: the count without the late adds** | Chosen. We had thought that this needs a number which falls. The unproven sum does, but the count less that sum only rises. |

So evidence merges by max and sums up the tree (`tree/contests.rs`). It is attached where totals pass the barrier, and taken in where messages are dispatched, so it goes by every path, and only for the cells in the message.
A total without evidence is its own. So there are no tombstones, and no byte is sent or stored until a late add is counted. A keeper that hears evidence hears the total too, and its own adds are late from then on.
An edge of an earlier release ignores evidence, so the fix holds once every edge is upgraded.

The work turned up more:

| Problem | Rule |
|---|---|
| A proof raises evidence and changes no total, so neither reports nor digests would carry it | The cell is reported again, and a question spoils the digests of contested cells |
| A keeper that has found the total lost forgets its late adds, and would explain it for one that still searches | A lost total's evidence is frozen, and kept for good |
| Above the leaf, a higher total did not replace an open one, so an add could pass it unnoticed | An add is late for the highest total that its keeper is short of |
| A hold waited for any total at its cell. Under a steady flow of tokens, a simulated phone waited up to 3.8 s | A hold waits only for the totals that were heard before it. That phone now waits up to 1.0 s |
| Two keepers may each have been shown one missing batch, and neither's evidence is enough | Answers in a roll call carry proofs between mates. This was found by reading, and has no script. |

Each contested total has its own evidence, so they can pile up at a keeper that hears a ledger only through tokens. We thought of keeping eight for each cell, but the loss of an evicted total would go unnoticed.
To judge them all by the lowest one's evidence could doubt within the guarantee. We chose right answers, and [listed the cost](../../docs/known-issues.md#other-promises).

## Checks

`scripts/contests.rs` plays totals one, two and three levels above the ledgers, each beside its twin within the guarantee. Ordinary histories seldom keep such a total open, so one script adds random restarts, tokens, adds, cut links and bad weather. It passed on 400 seeds, of which CI plays 12.
Its first failures were its own. The weather lost its requests, and an edge that shows an add over HTTP on top of a lost total rightly raises the count beyond the surviving writes.

A sweep had no failure in 400 histories each of `--double-losses`, `--aimed 3`, `--aimed 2`, `--seals`, the plain kind and `--changes`, from seed 94010000, and 10,000 higher for each further kind.
`storm-with-faults.toml --edges 5 --scale 0.2 --seed 94001` passed, in the development build. Both ran before mates were told of early totals. Five edges have too few ledgers for a contest, and we have not measured one under real load.
