# How keys and values lie in SQLite

## The problem

One store serves edges and devices. A keeper holds hundreds of thousands of marks (20-byte keys, 10-byte values), which may
take 64 bytes each on disk. Beside them are 12 KB batches that live for a moment, and 10 MB checkpoints. The choice of
SQLite is the starting design's. The figures here are ours.

## Options

`cargo run --release -p driftwood-store --example layouts` stores 200,000 marks under random keys, rewrites a 10 MB
checkpoint, writes and deletes batches in groups of 20 with fsync on, and then looks up keys in all the spaces. Three runs,
wall time, on a machine that was busy with builds:

| Layout | Bytes a mark | µs a batch | µs a lookup | ms a checkpoint |
|---|---|---|---|---|
| One ordinary table, with an index on the key | 75 | 38 to 50 | 1.0 to 1.6 | 58 to 69 |
| One `WITHOUT ROWID` table | 44 | 104 to 119 | 1,114 to 1,141 | 60 to 70 |
| Both: small values in the key's tree, large ones in a table beside it | 44 | 44 to 59 | 1.1 to 1.6 | 62 to 68 |

The ordinary table stores each key twice, and misses the 64 bytes. The `WITHOUT ROWID` table is a thousand times slower to search:
SQLite reads a whole row to compare it, so each lookup that passes the checkpoint reads 10 MB. We took both. A value over 900 bytes goes
to the second table, and triggers remove it with its key. The third row is the real store, so it also pays for checksums and the witness.

## Damage

Each value carries four bytes of checksum over itself and its key. That is not enough. A flipped bit in a *key* makes a lookup
find nothing, and a missing mark counts a batch twice. So opening checks the tree's structure and every checksum. A test
flips bits all over a database: each one is an error at open, or changes nothing. Damage to a key that happens while the store is open can
still read as absence until the next start.

## Room

The log is folded in at 4 MB, and cut back to 8 MB after a large transaction. Free pages are reused; beyond 16 MB they are given back, 2 MB at each commit.

## Wrong guesses

- We thought that freeing pages shrinks the file. It shrinks only at the next checkpoint, which a quiet replica may not reach for a
  long time. The test of a burst caught it. The commit that frees the last excess page now checkpoints.
- We thought that a limit on the page count was a fair stand-in for a full disk. On a real full tmpfs the store could not even be
  *opened*: SQLite first makes a 32 KB index of its log. That index is now [always in memory](bugs/full-btrfs-kills-the-process.md). A device
  on a full disk starts, reads, fails its writes with a clear error, and carries on when there is room.
