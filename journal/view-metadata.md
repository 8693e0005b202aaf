# How views carry metadata: dead dots, not pairs of contexts

**Its last section is overturned** by [crossing-a-partition](crossing-a-partition.md).

**Overturns** the starting design's pairs of contexts. **Confirms** its dots for each derivation, its
bounds on growing values, and its unmaterialised product.

## The problem

A phone holds the view and not its inputs. It must merge states and deltas of that view from any edges,
in any order, and end equal to the edges. Adding rows is easy: each row carries the dots of the rows that
it came from. The hard part is removal. A CRDT says "removed" by having seen a dot and not holding it. A
join's row rests on dots of two inputs, and a replica can have seen both dots in two different messages
without anyone ever having derived the row. It then looks removed, and the ad vanishes for good.

## Options

1. **One merged context for each input.** The trap above.
2. **A set of pairs of contexts**, dominated pairs dropped. The starting design. Right for states. For
   deltas, each needs the pairs "new dots x everything seen on the other side", so it carries a whole
   context, and out-of-order deltas pile up pairs. A graph with n scans needs n-tuples.
3. **A snapshot for each frontier.** A view is a function of its inputs, so keep the maximal snapshots.
   It works for any operator, but a delta then needs its base, and nothing merges row by row.
4. **Dead dots.** Say removal outright. A view's state is two grow-only sets: derivations, and the dots of
   its tables that have died. A derivation with a dead dot is dropped. Absence means nothing.

Option 4 looks like tombstones, which is why we did not see it at first. It is not: the dead dots are the
causal context minus the live dots, and as runs their size is bounded by the *live* dots plus the writers,
however long the history.

`journal/models/view_context.py` plays the starting design's 10,000 histories against three of them. Our
figures; the first two of column one equal the starting design's.

| | Ends wrong | Shows a row that it has been told is removed | Contexts held, at most |
|---|---|---|---|
| One merged context | 2,241 | 356 | 1 |
| Pairs of contexts | 0 | 366 | 3 (of 5 snapshots) |
| Dead dots | 0 | 0 | 1 |

The middle column was a surprise. With pairs, an edge that knows a contract is gone cannot remove a row
whose campaign it has not heard of. Dead dots can. We chose them for that, and because:

- a delta is (new derivations, newly dead dots), with no context and no order;
- turning off a contract is one dead dot, whatever the number of its campaigns;
- every operator's output is the same lattice, so there is one proof and one law test.

The price: a new install is sent the runs of dead dots of tables that it may not read. They are numbers
with no keys or values, and tell only how much was edited.

## What is not monotone

A fold's row depends on rows being *absent*, so no set of dots can support it. We tried two ways on paper.
Stamping a group with the "height" of its inputs fails, because replicas reach the same value at different
heights, and an older snapshot can outrank the final one. Naming a group by its members fails, because the
same members can come back ({a}, {a, b}, {a}), so the fact is not monotone.

So a plan is cut in two. Scans, maps, filters, joins, unions and intersections of tables are *carried* as
derivations. Folds, and everything that reads a tally, are *asked* of the carried rows by whoever holds
them, with the same operators. That is the starting design's rule for `count < cap`, made general. It also
gives a device its own offline writes in its views for free.

The cost is that the holder of a `GROUP BY` view receives the columns that go into the groups.
[docs/sql.md](../docs/building/sql.md) says so, and `driftwood check` prints what each view reveals.

## A wrong guess

We first meant to keep each bound inside its derivation, which makes publishing strictly monotone. But then
a lowered cap from a lagging edge replaces a high bound with a low one, and a capped ad comes back. Bounds
are one number a key, merged by max, and outlive derivations.

## What dead dots cost, found later

The independent audit saw a row vanish from a phone that changed edges, though nobody had deleted it. One edge had
changed its cap, and another its contract. Each version rested on a cell that the other edge knew to be dead, so the
merge dropped both, and no edge had yet derived the row with both changes. It came back at the next sync, which for a
phone can be days later. Pairs of contexts would have kept both versions. Our model had sets and no columns, so it
could not show this, and the simulator only watched rows that are never updated.

Options. Hold back the deaths of such a merge: then both versions show, and a fold counts the row twice. Keep a
provisional row beside the lattice: it needs a key, which not every view has. Or avoid the merge, which we chose: **a
device moves only to a state that an edge really had, at or above its own.** An edge waits up to 450 ms for edits
that the phone has and it lacks, which without faults is always enough. If the two have still diverged, it takes the
phone's updates and sends it to another edge. If that goes on for ten minutes, the phone merges after all, because
the side that it came from may be gone for good. That was wrong, and [the phone now carries the edits across](crossing-a-partition.md).

A `Holder` that is fed diverged states by hand still converges, and may still hide such a row meanwhile.
