# The console: ask when someone looks

**Partly overturned** by [console-truth](console-truth.md): the shared survey, and "No framework".

The starting design says only that there is one.

## A thousand edges from one page

1. **The browser asks each edge.** A thousand certificates to accept, and the edges' ports must all be open to it.
2. **Edges gossip a summary of themselves.** It would work through any one link. But 50 bytes from each of 1,000 edges every five
   seconds is 10 KB/s, by calculation, and an idle edge may receive 5 KB/s in all. It would be paid when nobody looks.
3. **One edge asks the others, on request.** Chosen. It forwards the caller's token, so it gains no right of its own, and only to holders of
   the cluster's certificates. Its answer is shared by all who ask within its period, which grows with the cluster: 200 edges a second.

The verdict is computed by the same code as that of `driftwood status`.

## Digests had to become free

A digest read every row, which stalled an edge for 50 to 120 ms. That was tolerable for a command, and not for a page that asks every second.
It is now the sum of the rows' hashes. A table or a view keeps that sum from the first request on, at the price of one hash for each changed row.
A tally's levels rise too often for that, so its slots are summed when asked, in no order and without building rows.

## Lag without clocks

Under load no two edges ever agree, so "do they agree?" alone would always say no. Each edge reports two totals that only grow: edits seen,
and the sum of its counters. The page remembers the furthest totals of each survey, and finds when they passed an edge's.

## Pages, not streams

Our first plan was to follow `/changes` and search in the browser. That sends 12 MB for the campaigns. Worse, following a counter
turns off its alarms for good, so that every rise is passed on: opening the console would slow every return at that edge. So the page polls
its twenty rows, and the edge searches, giving way after 20,000 rows.

## No framework

It is ten small modules that the edge serves as they are, so building Driftwood needs no JavaScript tools. Text enters the page only as
text, and the content security policy allows nothing from elsewhere.
