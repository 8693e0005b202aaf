# What a batch costs among many edges

**Partly overturns** [ticks.md](ticks.md) and [redo-log.md](redo-log.md). **The limit of 110 µs a return for the core's thread was missed by far.** What went is a third of a large cluster's commits, and most of a roamer's cost.

## The problem

Three hundred real edges of `33facc9d` took 112 returns a second each, 40 ms apart. A return cost 3,000 µs, of which 1,616 were the core's thread. Those machines are about 1.5 times slower than ours.

| For a return, over all edges | µs |
|---|---|
| The redo log and the witness, at 34 commits a second | 110 |
| SQLite, when it takes over the log | 94 |
| A roamer's totals in three trees, without the views | 120 |
| Work for each cell: decoding, slots, adding to two vectors, prices and alarms | 75 |
| Encoding and decoding messages | 90 |
| Taking, answering, folding and polling, without the cells | 350 |
| `malloc` | 146 |
| Reports, views, replies and the rest | 630 |

From reading the code, a batch is handled so often:

| | At home | A roamer's, before | After |
|---|---|---|---|
| Decoded, and stored | 3 | 4 | 4 |
| Hashed | 1 | 1 | 1 |
| Copied into a message | 2 | 3 | 3 |
| Added to a book's vectors | 6 | 6 | 6 |
| Its 2,200 totals climb a tree by themselves | 0 | 2 or 3 | 0 |
| They are raised in the devices' replica by themselves | 0 | 2 or 3 | 0 |
| Messages from a keeper to each mate in a tick | 3, now 2 | | |

## The changes

Our machine was shared, and like runs differed by a factor of two in time. So each gain is a count, or a stage beside the others of its profile. **Each is one run,** and every answer was right.

| Change | Load | Before | After |
|---|---|---|---|
| A turn between ticks leaves the batches waiting, and gossip no longer takes a batch's priority | Six edges at 50 returns a second each | 35 commits a second | 30.5 |
| Among many links a tick is 64 ms, and starts from eight commits a second that follow batches | 24 edges at 7 each | 24.3 commits a second; a median wait of 192 ms | 16.8; 254 ms |
| A roamer's totals are worked out at the keeper, and kept at the other two; a mate's answer goes with the receipts | The six edges | Offers and answers 382 of the core's 2,578 µs | 254 of 2,086, with the machine a fifth faster |
| A reply that lacks its own updates tests only the keys near an alarm | Nine overloaded edges | 308 of 4,348 µs | Not measured |
| Any stream of batches uses the redo log, and a long turn may put 8 MB of them there | | A starved edge had too few commits to count as busy, and spent 35% of its core's thread in SQLite | Not measured |
| The log goes on to 64 MB while much of it is alive | | A takeover every 6 s among 300 | Every 16 s, by arithmetic |

**A tick of 64 ms** is the longest at which a roamer's four ticks and two round trips stay under the 450 ms after which another keeper is asked. The wait for a tick now counts as a doze, or it would make every such edge slow.
Small clusters keep 40 ms, since their slowest 1% are roamers, who must stay under 250.

**A roamer's totals** still all travel. To ask only for the cells that the batch itself takes to an alarm would miss a phone's batch of two seconds ago, which the carrier has not heard of, and would leave the carrier's own readers and its member without the rest.
So the carrier tests each total's rise against the headroom, and merges the others whenever it shows everything. A report is stored only when it is merged, but these are stored at once, since they are the batch's second copy.

**The longer log has a price.** A file's first pass is written twice, at about 2.6 ms for each MB on the crowded machine, against 1.5 for the takeovers. So it pays only after half a minute of a storm. It grows in steps of 1 MB for that reason.

## Not built, or not kept

| | Why |
|---|---|
| One vector for counted and folded totals | Both additions together are 21 µs, at 1.6 ns a cell. To derive the folded totals needs every unfolded slice, which a backlog has only on disk. |
| Slots looked up for a group of slices | 14 µs, and every user of a slice would need the cells. |
| A batch that is never copied | The copies into the record, the log and two messages are about 25 µs together. |
| Receipts without the parts that only devices read | Built, and taken out: about 10 µs by the profile, for a second form of an answer. |
| A turn that must commit takes the place of a tick of 40 ms | Built, and kept only for long ticks. New connections come in 20 ms before a tick, and would miss it. |
| `O_DIRECT` or `O_DSYNC`, again | A write of 4 KB and its sync took 201 to 221 µs of CPU in all four ways, and 128 KB took 232 to 242. A commit's cost is the sync. |
| No check of the files before a commit | 4 µs, and a commit that fails would then have written its record. |
| A backlog in segments of its own; marks in sorted runs | Each needs a storage version. Marks are about 25 of SQLite's 94 µs, by estimate. |

## Wrong guesses

- That the cells were the cost. They are 75 µs, and within twice their limit.
- That twelve edges have many links. That takes over twenty, so a first run showed no gain at all.

## What stands in the way

- **Cold caches.** No function of ours is 2% of the thread. A batch passes through some 25 ordered maps at each keeper, and each turn finds their nodes and their code out of the cache. Only fewer turns or a second, simpler exchange for the usual batch would change that.
- **The 450 ms of a detour** bound the tick, and a roamer waits at the barrier for both mates of its keeper.
- **Two syncs in each commit,** at about 100 µs each on a quiet machine.
