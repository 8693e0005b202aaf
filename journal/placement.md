# Even loads in any zones

## The problem

`cluster init` with 300 edges in four equal zones left 25 edges with no ledger, and 25 with two. The placement filled ledgers greedily, and then moved single seats
while that helped. It used up three zones first. Each of the last 25 ledgers then took one keeper from the fourth zone, and two that already had a seat.
No single move helps, since those ledgers have a keeper in the only zone with idle edges. Our property test checked the zones, and never the loads.

## Options

| | |
|---|---|
| Deal the edges out, zone by zone | Even for a new cluster. But growing and retiring must start from the seats as they are, so it would be a second method. |
| Break ties by the zone with most idle edges | The same: it mends only the greedy start. |
| **Chains of moves** | A busy edge gives its seat to another, which gives its own seat in another ledger to an idle one. |

We built only the last. The sets of keepers that spread a ledger as far as possible are the bases of a matroid. So, as in matching, the loads are as even as they
can be once no such chain is left. A breadth-first search finds the shortest, which moves the fewest seats. It runs after the old steps, so any placement that was
even is unchanged.

The property tests now compare the sum of squared loads with a bound that they get by counting seats, for random zones and after each random growth or retirement. They
failed at the third case before the change.

| `cluster init`, four equal zones | CPU before (release) | After (dev profile) |
|---|---|---|
| 1,000 edges | 0.2 s | 0.3 s |
| 5,000 edges | 1.6 s | 9.0 s |

## Edges with no ledger remain

Zones come before load. With four edges in one zone and one in each of two others, two edges keep nothing, and `cluster init` now warns of it. Edges always
allowed for that, but the lab divided by the number of an edge's ledgers, and panicked. Both now use `Layout::ledgers_near`.
