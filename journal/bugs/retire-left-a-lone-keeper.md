# Two retirements after an interrupted `grow` left one keeper

**Who found it.** An independent check of the operator's tools.

**How it showed.** Three edges were moving to three new machines, and `cluster grow` was interrupted. The new edges ran, and two old ones were retired. The last keeper called an add safe on its own disk, and lost it with that disk.

**Cause.** Only `grow` admitted a joining edge, and `retire` sized ledgers by the edges that served. An edge that was away was overlooked likewise.

**Fix.** If fewer than three edges would serve, `retire` admits those that are joining or away and have caught up, in the same layout. It waits for silent ones, and names them.
With `--gone` it waits only if one keeper would be left. The planner also ends an interrupted `grow`, once every edge is ready.

**Wrong guess.** To admit them in a layout of their own first would give a dead retiree a seat in a new ledger, of which it could then have "the last copy".

**Tests.** `retire-after-an-interrupted-grow-loses-a-safe-write`, `interrupted-grow-is-never-finished`, `a_retirement_takes_a_joining_edge_or_waits_for_it_rather_than_shrink_a_ledger`.

**Cost.** To shrink below three, first retire the edges that never came.
