# An edge owed for roll calls without bound

**How it showed.** Seed 60004169 of `sim --changes` missed the limit of 30 s. A cloned phone had a claim that no edge held, and was not
current for 20 s after everything else had settled.

**Cause.** [Roll calls](../resets.md) are paced: each costs every edge half a second for each of its links, and an edge begins one only
while it owes for at most nine. But an edge also pays for the calls that others begin, and cannot refuse those. So its debt had no bound.
In that history each change of the layout, and each shrinking surplus, began an epoch, in which some edge that could still afford it began
call 1 again. Edge 3 came to owe over 60 s, against an allowance of 22.5. The phone's ticket needed one more call, which no edge that it visited could afford.

It looked like two seconds too many, and was worse. An edge with few links begins calls faster than one with many can pay for them. After ten
minutes of false claims at edge 0 of five, an honest phone at edge 2 was not current for 204 s, and that grew with the attack. The searches
for lost totals, claimed gaps and stranded batches wait for the same calls. No answer was wrong.

**Fix.** An edge owes for at most ten calls. So it can begin one a pace after the last, whatever came before.

**Tests.** `roll_calls_that_another_edge_began_hold_up_no_reset_for_long`, the seed, and the planted bug `roll-calls-run-up-any-debt`.

**Cost.** Calls come no faster than before in the long run: an edge at the bound begins one only after a whole pace without any.
Once the burst is spent, a ticket still takes three or four paces. That is about 10 s here, and more for an edge with more links.

**Not done.** To forgive the debt in each new epoch would have mended the seed, and not the attack. It would also lift the pacing just when epochs come fastest.
