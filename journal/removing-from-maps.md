# Removing any lattice from a map

> Overturned. The maps that are described here were [removed](only-the-product.md), and are in `9cbd458`.

**The problem.** A map must hold counters, maxima and grow-only sets, and remove them. But those only grow, and have no dots for a
removal to kill. What should be left when one replica removes a key while another writes to it?

We want one rule for all types: *a removal undoes the writes that it saw, and no others.*

## Options

We built only the last. The others were ruled out on paper.

1. **A set of keys beside values that are never reset.** A key made again shows its old value, and removed values stay in memory.
2. **A generation for each key, raised by a removal.** That is a tombstone, and the removal wipes out concurrent writes.
3. **Each write stores the whole new value under a new dot.** A delta costs the value, and any concurrent write brings back all
   that was removed.
4. **A dotted twin of each type.** Exact, but each type is written twice, and a user's own lattice gets nothing.
5. **Each write stores its own delta under a new dot**, and kills the older deltas that it covers. The value is the join of the
   live ones. This is `Removable<L>`: thirty lines, for any lattice.

With 5, a max of 9 that is removed while someone offers 4 becomes 4. That needs one thing of the plain types: a write returns its
delta even when it changed nothing. It also means that falling offers to a max are all kept, since a removal may see only some.
A read or write of a key visits every delta kept there, so a large set in a map should be an `AddWinsSet`.

Random histories of maps of maps equal a model that keeps every write and tombstone, after every step, for add-wins sets,
grow-only sets, maxima and resettable counters (`crates/lattice/tests/lattice/observed_remove.rs`).

## Counters break the rule, or grow

A counter's delta is its writer's running total. Ann adds 5. Bo removes the key while Ann adds 1. Ann's delta says 6, and 6 is
left. Riak has the same flaw ([reading.md](reading.md)). We know no state-based counter that is exact, small and free of
tombstones at once, so the user picks:

| Value in the map | Left in that case | State after 3,000 adds by 3 writers (ours) |
|---|---|---|
| `Removable<GrowCounter>`: a total for each writer | 6 | 80 B |
| `ResettableCounter`: a dot for each add | 1 | 9,039 B |

Both converge, and neither loses a concurrent add. Pinecrest's impressions use neither: they are tallies.

## One merge for all

No store merges. A store only attaches and detaches entries, and `Causal` keeps each live entry by its dot, with its path of keys.
So there is one merge to get right, and it finds what a delta kills without searching the state.
Merging one remove into a set inside a map took 1.4 µs at 10,000 elements, 1.9 µs at 100,000 and 3.7 µs at 1,000,000
(ours: a one-off release build, medians of three, on a busy machine). `cost.rs` holds the line by counting the elements touched.

The merge also compares entries, and kills a dot that names two. Only a reused actor or damaged bytes can cause that, but without
the comparison the merge is not commutative on such input. We took it out to see: the tests that damage encoded states then fail.

The price is a second copy of each entry in memory, and keys repeated on the wire for each entry under them.
