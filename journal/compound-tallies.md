# Compound tallies

**Taken out again.** `2645536c` has the code, its tests and `faults/independent/views`. It is a feature, and a row's values could show apart, even in a current read.

An ad network's file wanted several counters in one tally, money with decimals, and a count of distinct people. Lasp has a single-assignment variable.
All four had been put off, because each seemed to need a new form of write in every SDK, and in the export. That guess was wrong.

## What is stored

| Option | Why, or why not |
|---|---|
| New kinds of tally, with wider levels | A new encoding of updates, books, totals and bounds, and a storage version. |
| One tally, with the value's name as a last key column | Values could not differ in kind or limits. A key of one integer, which is the fast path, would be lost. |
| An ordinary tally for each value, and an ordinary view with the table's name | Chosen. Replication and storage know nothing of it, so a wipe, a restore, slices and closed days work as they did. |

A decimal is a counter of its last digit. The scale is in the tally's name, and so in its id: a file cannot change it, and whoever meets the units in `undelivered` or the export can see what they are.

## How it is written

Every SDK, the command and HTTP could already insert a row with named, typed values. So an insert merges, as in the summing tables of analytic databases, and no interface has a new call.
`add` takes an integer, which for money could be read as dollars or as units. It is refused.

## The view of several values

The union of the keys, and a lookup of each value, would be the cheapest to maintain. But a tally that is looked up by another's keys is sent whole, so no slice of it could be granted.
A union with nulls, folded by key, lets a condition on the key reach each tally. A `LEFT JOIN` does not read the view: it looks up each value, unused lookups are dropped, and a cap stays a gate.
The gate rounds a decimal limit to a count, up or down by the comparison, so `spent < budget` is sent as coarsely as `n < cap`.

## What a rise costs

At first each edge maintained that view, as it does any other. With three counters of 40,000 campaigns all rising in each round of 0.8 s, that comes to about 2 s a round, though nobody reads it.
So a replica reads the view straight from the parts until it is watched. Any other view with it in `FROM` still pays the first price, and so does a device that holds it.

`operator_costs` gave these µs for one rise and its step, at 40,000 and 400,000 keys. The first column is the worse of two runs, of which the second ended before 400,000. The others are one run on a far more crowded machine, so compare them only with each other.

| Values | Always maintained | Not watched | Watched |
|---|---|---|---|
| `COUNTER(18,6)` | 9, 8 | 0.1, 0.5 | 16, 23 |
| Three counters | 20, 23 | 2.5, 0.5 | 29, 52 |
| `ONCE`, always maintained | 17, 35 | | |
| `APPROX_DISTINCT`, always maintained | 11, 16 | | |

## Single assignment

It is the grow-only set of all bindings. Two replicas that bind it apart must merge to something.

| On a conflict | Why, or why not |
|---|---|
| No value, as the top of a flat lattice | A reader that has waited for the value would be left with none. |
| The first by the clock | No answer here rests on a clock. |
| The least value, and the number of bindings | Chosen. The count only rises, so a program can wait for a conflict too. |

A writer that can see a binding is refused another. A role that may not read is not, since the refusal would tell it something.

## Distinct counts

A HyperLogLog's registers are the keys of a maximum, so a library's opaque sketch would be of no use. The view sums them in fixed point, and one function makes the estimate.
The classic estimator changes over to linear counting, with a logarithm that may differ between platforms, and can fall at that point. Ertl's needs only sums and products, and never falls, so threshold reads take it. It was written from memory of the paper, and checked by simulation.

Over 150 sets, a version in Python had a mean error of under 0.3% at 100, 3,000 and 50,000 texts, and standard errors of 2.0%, 2.4% and 3.1%.
The first test followed one set up to a million, and demanded 10% at each of some 250 sizes. It failed with 10.5% at 693,058, and the version in Python gave the same number: that was chance. The test now judges the mean and the spread of 100 sets.

An edge's HTTP API and a device refuse a register outside 0 to 1,023. A changed device can still put one in a batch, as it can any key of any tally, and the view leaves it out.

## The export

Each value has a table of its own, in units. One table would need a key for refused rows that names the column, added columns, and exact sums in SQLite, which has no decimals.
