# Limits, absence and one-off queries

A new user's `check` refused 28 of 63 statements that an ad network and a shop wanted. Most lacked `ORDER BY … LIMIT`, a `LEFT JOIN` of a table, or `NOT EXISTS`.
None of these is monotone, so each runs above the cut. The question was what the holder must be sent.

## The first rows

| Option | Why, or why not |
|---|---|
| Send the view's rows, and take back those that leave | A row would leave without a dead dot, so states of two edges would not merge. |
| Send every row, and let the holder choose | Right for any input. It is what a table gets, behind `WITH UNMATCHED ROWS`. A `MAX` of 100,000 players took 1.8 MB so. |
| Send only the leaders, where rows only move forward | Chosen where it is provable. Under 1 KB for the top ten of 100,000, before TLS and HTTP (`protocol/tests/download/leaders.rs`). |

A first sketch sent each key that had ever led. With scores in random order that is K ln(N/K) keys, but an import in rising order makes it all of them.
So a key that is passed is taken out of the feed, in the way that the bound of a deleted row already was. A device still keeps the leaders that it was sent.

A claim or the date may choose among the keys, and an edge knows neither. So leaders are kept for each value of the columns that such a test reads. A reader takes whole groups, and the first K of a union lie among the first K of its parts.

A `MAX` keeps its edition, since a game of `c662031f` asks for that one and finds the same maximum among fewer keys. That left a gap: if a file changed such a view from `MAX` to `SUM`, that game summed the few keys until its download ended.
That was seen by hand, with one edge and 270,001 keys. The game had been sent two leaders, 5 and 7, and its link was cut after 300 KB of 1.9 MB. It then showed 12, where the maximum was 7 and the sum 270,011. A later game showed 7. Both syncs failed, and both next ones were current and right. Killing the game in its sync never showed 12, in seven tries.

| Cure | Why, or why not |
|---|---|
| Refuse such a change in `apply` | It was allowed, and a game that is offline can skip a file in between. |
| Another edition for a `MAX` | A new game would not be current at an edge of `c662031f`. |
| A second feed for old games | Twice the memory, and a cursor must not cross from one to the other. |
| An edge publishes the view as `c662031f` did, for everybody, from the first request that lacks a feature until it restarts | Chosen. It is the path that a changed file takes. New games at that edge lose the saving, and pay what they did before. |

The rounded counts of `n * price < budget` had the same gap, and have the same cure.

The random tests found two bugs in the first version. The last leader's own rise was dropped when only the tie rule read its value. And a preview for a slice ranked the keys of other readers' groups, and would have sent them.

## Absence

| Option | Why, or why not |
|---|---|
| One `Except` operator, and a left join as a join, a union and that | The left side stands three times, so four left joins pass the bound on operators. A union also loses the view's key. |
| A left join whose holder gets both sides whole | Every lookup table would need `WITH UNMATCHED ROWS`. |
| The same, with the right side narrowed by a join with the left at the edge | Chosen. The edge does the join twice. |

`NOT EXISTS`, `NOT IN` and `EXCEPT` are that left join and a test for its nulls, so there is one new stateful operator, which counts each left row's pairs.
Any test above a left join demands `WITH UNMATCHED ROWS`, even that of a cap. That errs on the side of asking.

## One-off queries

The graph could have answered them, but one pass of a join may take ten million pairs times any expression, and cannot be stopped. A small evaluator pays for each row from a budget, so a query is refused or answered alike everywhere.
Parameters become tokens, after the text has been cut into words.

A search of 40,000 names by `ILIKE` first took 20 ms, or 33 ms when all matched. Searching for a pattern's words in place of backtracking, making no value of the lowered text, and ranking on the first key before a row is built gave 12 and 21 ms.
Lending rows through the filter gave 11 and 17 ms. The machine was crowded for all of these, so the steps were not told apart.
The aim is 10 ms. In one quiet minute the two took 5.4 and 7.6 ms, and in the next, crowded again, up to 11 and 18. None of these builds had link-time optimisation.

## What a change costs

`cargo run --release -p driftwood-flow --example operator_costs` makes 2,000 changes, one a step. These are the worse of two runs on a crowded machine, in µs a change, at 40,000 and at 400,000 rows.
The tables' changes are inserts. A delete also costs a holder its one pass over the supports, as for any view.

| | Edge | Holder |
|---|---|---|
| `JOIN`, to compare | 14, 16 | 3, 1 |
| `LEFT JOIN` | 18, 27 | 7, 9 |
| `NOT IN` | 22, 26 | 9, 11 |
| `EXCEPT` | 18, 24 | 9, 17 |
| `LIMIT` of a table | 9, 11 | 2, 4 |
| `LIMIT` of a counter | 7, 9 | 3, 3 |
| `MAX` of a counter | 6, 6 | 6, 4 |
| `AVG` with `FILTER` | 18, 22 | 21, 24 |

## A count times a price

`n * price < budget` is true for a range of counts, whatever the signs, and ends where the product overflows. So it is two limits of the gate that `n < cap` has.
Rewriting it as `n < budget / price` was ruled out: that is wrong for a remainder and for a price of zero or less, and would change the edition.
