# Under a fault, a small write cost every total

An independent check of the core found both on real processes, with 100,000 keys. Both came with our own fixes, and `2c0f1acd` has neither.

| Case | How it showed |
|---|---|
| `pact-sends-its-whole-book-for-each-add` | With one keeper down, 30 adds sent 272 MB. |
| `set-write-in-a-split-rewrites-every-total` | On a side with no keeper, 20 inserts had each edge write 274 MB. |

## The third copy

Each [copy of a book](totals-of-a-pair-hid-adds.md) had all its totals, and the pause after it went by the marks alone.

A copy now has only the totals that are above the last confirmed one. The holder may have erased that book without a restart, so it names its book by a nonce, and refuses a copy that builds on another. The keeper then sends a whole one.
The holder merges totals even at equal marks, since they will not come again. `scripts/third_copies.rs` loses both disks after such a copy.

- **Cost:** up to 16 bytes of memory for each cell, while the book is short.
- The holder still stores all its totals with each copy. So the pause grows with them, up to a keeper's own 5 s between checkpoints, and a stand-in holds its batches that much longer.
- Each copy still has all the marks, at about 250 KB/s. The holder needs them to tell that the copy covers the partner's.

## Flooded levels

A level raises the root, and a rise of an edge's own node stored that whole node. Levels now go into the log of heard totals, which `2c0f1acd` reads too. Each new log begins with those that no ledger's total has yet. A test in `tree/saving.rs` guards that.
