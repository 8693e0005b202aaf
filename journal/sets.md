# Which set for whom

> The choice stands, as tables and set tallies. The stand-alone sets and the tests that are named here were [removed](only-the-product.md), and are in `9cbd458`.

**The problem.** Four million phones may change a set of 40,000 elements, and its metadata must not outgrow its data.
Servers also edit sets, and there an add must beat a concurrent remove. We found no one set that does both.

**The choice.** Servers write add-wins sets, on dots. Devices write causal-length sets.

## Size

These figures are ours. To repeat them: `cargo test -p driftwood-lattice --test lattice crowd -- --nocapture`.

The set starts with 40,000 members. Then come 4,000,000 changes: remove the oldest member, add the next id, and so on.
Each change is made by a new replica with a new identity. It first merges the last delta about its element (not the whole
set, which would take too long to copy), and its own delta must change the hub. The set ends with 40,000 members.

Bytes are postcard's, at the hub. *Data* is the members alone, as a list. *Metadata* is the whole state less that, so a stored
element that has been removed is metadata. Elements are integers of about three bytes. Larger ones would flatter every row but the third.

| Set | Writers | Ids ever used | Data, B | Metadata, B | Ratio |
|---|---|---|---|---|---|
| Causal-length | 4,000,000 | 40,000 | 103,491 | 40,000 | **0.39** |
| Causal-length | 4,000,000 | 50,000 | 103,491 | 80,000 | **0.77** |
| Causal-length | 4,000,000 | 2,040,000 | 120,003 | 8,023,488 | 67 |
| Add-wins | 4,000,000 | 40,000 | 103,491 | 22,480,005 | 217 |
| Add-wins | 300 | 2,040,000 | 120,003 | 43,902 | **0.37** |

(In the last row, 300 actors take turns on one replica. Its live dots are each actor's newest, which is the encoding's best case.)

Each set grows with something that the other ignores.

- **Add-wins grows with writers**: 11 bytes for each who ever added, for good. Half of ours only removed, which mints no dot.
  A removed element costs nothing.
- **Causal-length grows with elements ever added.** Writers cost nothing. A length takes one byte up to 127 changes, and two up to
  16,383. But a removed element stays. So the target holds only while removed ids are fewer than members: with these tiny
  elements, fewer than about 16,000. A set fed ever new ids by phones is *not* bounded. Start a new set now and then.

## Meaning

| Concurrently, on one element | Add-wins | Causal-length |
|---|---|---|
| Absent: one adds, one removes | present | present |
| Present: one adds again, one removes | present | **absent** |
| Absent: one adds, one adds and removes | present | **absent** |
| Present: one removes, one removes and adds | present | present |

We played 20,000 random histories of ten steps, on one element and three replicas, against a model with a tag for each add.

| Set | Present, though every add was removed | Absent, though an add was never removed | Source |
|---|---|---|---|
| Add-wins | 0 | 0 | ours |
| Causal-length | 0 | 6,227 | ours |
| Causal-length | 0 | 6,236 | the starting design's model |
| "Adds counted, removed up to" | 1,126 | 0 | the starting design's model |

The last row tries to be add-wins without naming writers. It brings removed elements back, which [the promises](../docs/promises.md#reads) forbid, so we did not
build it. The causal-length set never did that. It does drop a concurrent add in 31% of these histories, which are all conflict.
The starting design quoted only its zero; the other column is the price, and the reason that campaigns are not kept in one.

## Not tried

Pruning a context or a removed element once everyone has seen it would bound both sets. It needs word from every replica, and a
phone may stay away for days or for good.
