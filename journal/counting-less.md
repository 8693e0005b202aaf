# The return again: headroom, and what did not pay

An edit no longer shows everything: see [counting-in-cold-memory.md](counting-in-cold-memory.md).

Follows [counting.md](counting.md) and [commits.md](commits.md). All figures are ours. *AMD* is a 32-core machine that ran nothing else, on a host with other tenants.
Each figure is one run of 10 to 15 s, and like runs differed by up to a tenth. In one series the host took so much of the cores that we threw its timings away.

## The problem

A return cost 2.9 times the floor, and the top rate was set by the slowest requests. In a profile, the core's thread was half of an edge. Most of its counting
was waiting on memory: each reply streams 1.8 MB through the cache, so raising one cell of the tree took about 70 ns.

## What we did

**Headroom** (`ledger/showing.rs`). A list must reflect the phone's own batch, but a count that stays short of its key's alarm changes no view. So the first edge
shows at once only the cells that the batch takes to an alarm. The rest waits for the round, as at its mates. It is eager as before whenever that argument fails: for a writer with
another batch unshown, for several uploads, and for a sync with no download. An edit shows everything, since it can set an alarm that an unshown batch has passed.
*The price:* another phone's batch at the same edge now shows within 0.8 s, not at once. That is within the promise, but the phone benchmark had relied on it.

**Slices are added in groups** (`ledger/totals.rs`), and a batch's updates are counted by cell once, as they are decoded, not in three passes.

**A stall of 116 to 207 ms on every edge,** once in a storm. A log of slow turns showed it on all five within a second. By our reading it was the feed's tidying: its limit was set while
the catalog was empty, so the 4,097th bound made the edge derive the whole view again. The limit now follows the rows, and we have not seen the stall since.

**Replies were refused for room that they did not take:** see [falling-behind.md](falling-behind.md).

**Smaller things, not timed apart.** Replies are cut so that each write is one full buffer. A roamer's few totals no longer cost a scan of all cells. After a restart each phone asks for
thousands of payloads by name, and finding and copying them was 9% of a cluster with one wiped edge; they are now found in one lookup. Totals are shown once a round, not twice.

Together, the core's thread went from half of an edge (Intel, 260 returns a second) to a third (AMD, 1,100), and the ratio to the floor from 0.35 to 0.53.

## What did not pay

Returns per CPU-second on AMD, at 1,100 or 1,200 a second.

| Option | With | Without | |
|---|---|---|---|
| Encrypting from the shared segment, with no copy first (`cf325cd`, removed in `f158214`) | 292, 303 | 301 | Removed. The floor, given it too, did 691 against 666. rustls still allocates and zeroes each record. |
| A lower priority for the network's thread (`a95fd4a`, removed in `7d90596`) | 345 | 347 | Removed |
| jemalloc, preloaded | 287 | 292, 303 | Not kept: 148 MB against 124 to 130 |
| Writes of 64 KB, not 256 | 301 | 292, 303 | No telling. Edges now use the floor's 256. |
| Turns 25 ms apart, not 12 | 324 | 292, 303 | We took 20. The median wait was 110 ms against 82 to 120. |
| Fat LTO in one codegen unit | | | Not measured: it had not built after 340 s, and the usual build takes 150. |
| Kernel TLS | | | Not tried: the kernel at hand has none. |
| A log of batches beside SQLite | | | Not built: SQLite is 10% of a return, and a second file would need a second sync. |
| Merging a bulk edit over several turns | | | Not built, so that tail is still missed. Devices must see a write's edits together, so the old feed would have to serve meanwhile. |

## Wrong guesses

- **Headroom's first version gained nothing:** the check took 5 to 6% of an edge, as much as the work that it saved. It built a key for each cell, and its cache misses came one after another.
  As one short loop over integers it takes 1.6%.
- **The lower priority seemed to cut p99 from over 400 ms to 223.** Run next to its control, it did nothing. That had been the host.
- **We took a top rate of 950 for the edge's.** The load tool was late with 70% of its cores idle. Each new bound took a lock that waited for every phone's whole merge. Readers now give way.
- **We thought that `steady.toml`'s replies of 116 to 139 KB were a fault.** By the workload's own rates they are not: installs are about 40 KB of the mean and returns 20, and about half of the small syncs
  are a phone's first in up to six hours of edits.
