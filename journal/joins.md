# Joins that stop a cluster

Times are of one edge's CPU, in the dev profile on a busy machine, with 40,000 rows in `a` and 12,000 in `b`.

## The problem

`SELECT a.id FROM a, b WHERE (a.k=b.id AND x=1) OR (a.k=b.id AND y=1)` froze an edge for 105 s. The optimiser looked for a join's key only among the
outermost `AND`s. It found none, so the join compared all 480,000,000 pairs. A file spreads to every edge, and is derived again at each start, so one
such view stops the whole cluster, and again after each restart.

## Finding the key

`(k AND x) OR (k AND y)` is `k AND (x OR y)`, with nulls too. The rewrite is twenty lines. The hard part was where to put it. A version's id and a view's
edition are hashes of *optimised* plans, and charters, stamps, read tokens and phones' folders hold them.

| Where | What follows |
|---|---|
| In the optimiser, where conditions are split | One line, and the best plans. But a cluster that has such a view finds that its stored version has another digest. `Versions::admits` then refuses every charter, and its phones' folders are "damaged". |
| In the join operator | No hash changes. But the order of joins is fixed by then: three tables, with both equalities inside the `OR`, still start with a product. |
| **A last pass, which keeps the first plans for hashing** | No version's id changes. |

We built only the last; the faults of the others were read in the code. It replaces a plan only if some join gains a key, so all other views are untouched.

An edition must change if its derivations do. So the pass first plans each carrier again in its place, which keeps the edition. That is enough for an `OR` over
tables. It is not if the `OR` tests a tally, for then phones were sent both tables and are now sent their join. Nor is it for `k OR (k AND y)`, whose rows stop resting on
`y`. Those views take a new edition, and a phone shows its old rows, by the first plan, until the new are whole.

**Wrong guess:** that such a phone could just fetch the view again. With a folder written by `f6d1824`, it showed 0 of its 47 rows until its next sync.

The view above now takes 90 ms to apply. 3,000 random views with such `OR`s agree with SQLite. An equality is matched either way round, but not through
arithmetic: `k + 1` and `1 + k` differ. `check` warns of those.

## Refusing what is left

A warning is not enough, and a missing key is not the only cause: `a JOIN b ON x = y` has a key, and 160,000,000 pairs. Row counts alone would pass that,
and would refuse a join whose sides are filtered down to little. The edge has the data, so it counts exactly: it evaluates each side, groups it by key, and multiplies. That
is linear, runs beside the core's thread, and took 20 to 30 ms for each refusal.

The check is in `POST /v1/charter`, so it holds for any client. It is not in the core: a file that one edge took must spread to all, whatever their data. For the same
reason the commands that pass on a charter force it.

The limit is 5,000,000 pairs. A join just under it took 0.6 s, and a view that devices hold is derived twice. Ten pairs for each row scanned pass too, since then it is the
data that is large. A product at the top of a view is never built, and is not counted.

## Left open then

Writes are never refused, so a join that passed can grow too large, and the first file of a cluster meets no data at all. Only the warning covers those, and it does not cover a
poor key. Such a join [is now suspended](bugs/join-that-grows.md), and the check runs the real operators.
