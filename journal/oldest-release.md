# Serving nothing older than `c662031f`

**Overturns** the parts of [edge-messages](edge-messages.md) that promise to serve every release of protocol 7.

## The problem

Ten of 94 known bugs needed a game or an edge of `2c0f1acd`. That release reads closed days otherwise, holds no third copy, and names no restore in its greeting, and no later edge can mend that for it.
CI also built it and `b61d631c` from the history, for 21 fault cases, and skipped those in a shallow clone.

## Telling it apart

| Option | |
|---|---|
| Raise the protocol to 8 | `c662031f` refuses every other number, so its games would be locked out too. |
| Go by the SDK's version | Both say 0.1.0. |
| **Demand the features that `c662031f` announces** | Chosen. One test where a request or a reply is decoded replaces nine in the code that serves them. |
| For edges, go by the features of each message | Too late: the greeting has by then introduced the old machine, which is how one evicted a live edge. |
| **Demand the greeting's `restoration`** | Chosen. Every edge since `c662031f` sends it, and no earlier one does. |

An old game gets a 400 whose message says to update. An old edge cannot be told anything that it would print, so the later edges' logs say it.

## What went, and what stayed

Packs in their first encoding, the test for closed keys, the keeper that asked its partner for an old carrier, hellos without a lead, and four fallbacks.

Two things on the list to delete turned out to serve today's programs:

- `check_told_apart`. Two files that differ on closed days have one digest, and a new digest would give every view another edition than `c662031f`'s games have.
- Sending ungranted writes last and alone (`device/uploads.rs`). Its comment blamed old edges. But an edge that has the game's own file fails a whole request for a batch beyond that file's limits, so the device must cut those batches by it.

## Old data without old programs

Each case that needs old data now has its story as a function. Given the old programs, it plays that once and archives the folder. From then on it only unpacks it.
A witness is named for its folder's path, so a sample is always opened at one path, in a mount namespace. A PostgreSQL destination is kept as a dump.

Eleven cases of mixed releases were deleted. `rollback-drops-webhook-events` takes the same steps with one program. The upgrade from a real release is `cargo xtask upgrade --from`, outside CI.

## Bug by bug

| Bug | Outcome |
|---|---|
| An old edge holds no third copy, evicts a live edge, or differs from a new game | It does not link, and a new game takes nothing from it |
| An old machine is never told that it is out | It still is not. It is cut off like any edge of its release, so nothing that it takes is called safe by a later edge |
| An old game misreads closed days, is never current, hides rows, or keeps a deleted one | It is refused. Its update mends the folder: `old-game-keeps-a-deleted-row-after-a-view-is-sliced` |
| A rolled-back game lacks past counts | The storage version is 11, so it refuses the folder |
| A large call never passes an old edge's proxy | No such edge is served |
| Damage to an old download loses a set's lengths | Fixed: `set-writes-are-lost-after-an-old-download-is-damaged` |

For the last, the obvious place was the migration. But the copies take up to ten bytes a key, and a migration that does not fit stops every write. So the migration leaves a mark, and each open tries the copy in a commit of its own until one fits.
