# Slicing views by claims

Every holder of a view got the same rows. Tried as a new user would, with 1,000 games, a phone that needed 30 rows was sent 208,000, and the view that joined
campaigns with their targets took an edge to 847 MB. This entry is about the dataflow and the HTTP API. [The manual](../docs/building/slices.md) has today's figures.

All timings are from an optimised debug build on four cores of a machine with a load of 25 to 60, so only their ratios count.

## Where claims go in a plan

| Option | Outcome |
|---|---|
| Derive the view for each set of claims | Not built: an edit would cost every slice. |
| Make the claims columns, and read by prefix | That is the 847 MB view. |
| A new operator | Not built: keys, types, editions, `explain` and `why` would each need a case for it. |
| **A claim is an expression, and a carrier may have claims only in its last filter** | Chosen. Plans without claims serialize as before, so their hashes stay. |

The optimiser holds conditions on claims back until a carrier ends. A join that only filters becomes a subquery, which has an index of its own.
`slice::check` then refuses claims anywhere else, so a plan that the optimiser could not arrange is an error and never a leak.

The first design had one indexed condition, with the rest tested row by row. That cannot answer `owner = auth.uid() OR id IN (shared with me)`.
So the condition is multiplied out into alternatives, each with a term made of all its equalities.

**Unions.** Left above the cut, a union makes its holder do any join with it, and sends the other side whole. So its sides get a tag, and their conditions are lifted over it.
The first version gave up if a side was a product, and the side was then optimised again, at each level of nesting. That is exponential. Lifting now goes through products and joins,
and what it cannot pass, `INTERSECT`, is refused beforehand.

**Tallies.** The holder's plan was meant to have no claims. That is wrong for a tally sliced by its key: a holder has one level for each key, shared by all its views and its own writes,
and never drops one. So it must filter by its claims too. For the same reason a membership cannot slice a tally.

**Targeting columns.** Their dots stay in a derivation's support, and their values are dropped. An edit of a campaign's list of games therefore sends its row, without its large values,
to the games that stay in it as well. Keeping those dots apart would need two supports in every operator.

## The index

It keeps no rows: only an id and a 16-byte fingerprint for each derivation, 8 bytes for each place where it is filed, and 12 for a membership.

| Change | What it gained by itself |
|---|---|
| At first, a row was filed under each element of its list | A new cap took 10, 21 and 215 µs with 1, 100 and 1,000 games, against 8 unsliced. An edge took 124 MB, against Pinecrest's 56. |
| File the row under its list, and the list under its elements | 11, 12 and 12 µs. 119 MB. |
| Build the index for HTTP only at the first read (the eager one is in `86fb1e49`) | 89 MB. With two million targets, 576 MB became 533. |
| Roaring bitmaps for the elements, and no allocation for a list | 81 to 83 MB in three runs, against 57 to 58. After a restart, 77 against 52. |

The lists themselves take 17 to 20 MB of that. With both indexes, 100,000 slices of 20 rows took 1,566 MB, and 1,690 after a restart; with one, 1,316 and 1,343. Unsliced, they take 1,459.

An edge that is read over HTTP has both indexes after all, and then misses two aims: 1.7 to 1.9 times Pinecrest's memory against 1.5, and 1.23 times the table's against 1.2.
One index cannot serve both, because devices are sent only safe edits, and HTTP shows the latest.

**The late index first stopped the edge.** With two million targets, the read that built it held the core for more than the client's 8 s. It is now built 4,096 rows a turn, in the order of the keys.
An edit behind that place is applied, and one ahead of it is met later. The build took 7.8 s, and five other reads in that time took 15 to 36 ms.

In the end, over three runs, a new cap takes 11 to 17 µs with 1 game or 1,000, against 7 to 12 unsliced. Adding and removing a target takes 7 to 8 µs among 2,000, and 26 to 28 among two million.

## Reading over HTTP

A slice that is read is fed to the plan above the cut, as on a device, which takes 2 to 5 ms for 2,000 rows. It stays open for its next page, or its stream.
Searching every open slice again after each edit would make an edit cost all streams. Instead a slice remembers the terms that it searched, and an edit marks those whose terms it touched.
That is a few hash probes for each open slice. A marked slice is searched again whole, so an edit that touches many large streamed slices is still dear.

Open slices are found by the claims' values and not by a hash of them, since some claims are chosen by their bearers.

## Checks

Random views with claims are compared with SQLite, at a holder, in reads and as the sum of a stream's changes, through rounds of edits. 3,000 seeds gave 89,508 slices and no difference.
Of twelve planted bugs, one survived: forgetting that a derivation may be filed twice. It now has a test of its own.
