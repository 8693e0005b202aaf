# The turns of a return

Where the core's thread spends a return, and what stalls it, at `b61d631c`. It follows [what-the-return-gained.md](what-the-return-gained.md).

## Method

`load FILE --edges 5 --scale F --stretch 0.4 --real-phones 0 --idle 0 --seed 7701`, built without LTO. The five edges and the tool shared four cores of a busy
virtual machine, so **only counts and shares mean anything**. Each is one run, and every answer was right. The storm at 500 a second and `churn.toml` overloaded those cores.
Shares are from eight seconds of `perf`. Counts are from a temporary line of log for each turn, over 20 s.

## The profile

| Share of the core's thread | Storm, 110/s (0.088) | Storm, 500/s (0.4) | `churn.toml` (0.15) |
|---|---|---|---|
| Other edges' messages | 21% | 33% | 17% |
| Commits; of which the log's `fdatasync` | 26%; 15% | 22%; 11% | 11%; 7% |
| Stepping the views | 12% | 11% | 15% |
| Replies, with making packs | 10% | 8% | 34% |
| Taking requests | 4% | 7% | 3% |
| The thread's share of the edge | 55% | 45% | 67% |

At 500 a second, `malloc` and `free` are 12% of the thread, and searches of ordered maps, with `memcmp`, 9%.

## Turns

At 250 returns a second (0.2), a request takes 2.5 turns, 1.9 synced commits and 4.7 messages, over all edges. A return needs three turns, two commits and three messages, which its group shares.

| Of 12,700 turns | Turns | That commit |
|---|---|---|
| Take a group of requests | 3,180 | 3,170 |
| Reply, once a mate has answered | 3,230 | 2,640 |
| Other messages that cannot wait, mostly a group's second copy | 3,900 | 2,940 |
| Only messages that can wait: third copies, and the questions before a fold | 1,860 | 720 |
| Only a timer | 580 | 110 |

A turn with nothing to do takes 80 µs at the median, in cold memory. In `churn.toml` a request takes 4.2 turns and 7.2 messages, since an edit hurries four messages to every peer.

## What stalls the thread

- **Making a pack:** 20 to 57 ms, and up to 21 ms more to write its file. There were 27 in the storm's 20 s, and 385 in `churn.toml`'s, where they are a quarter of the thread and deflating them alone is 7%.
  At 110 a second, a third of the time to encode a pack was page faults in its fresh buffer.
- **Single commits of 30 to 90 ms.** In `churn.toml` all five edges stalled within 30 ms of each other, so that was the shared disk. In the storm they stalled one at a time.
  We suspect the database taking over the redo log, and have not shown that.

Packs and such commits each held the storm's edges for about 0.5% of the time. A return needs two edges, so that is enough to set its p99.

## What was built

**The aim was to halve the thread's time, and we missed it.** The four changes were timed only together, so the last column is what each aims at in the profile above, and not a measured gain.

| Change | Aims at |
|---|---|
| On a busy edge, batches' messages without priority start no turn, and questions and receipts ride with the next packet to their peer (`driver/background.rs`). A roamer's totals wait for those receipts, so its keeper presses both mates. | A fifth of the turns, 7% of the commits, and at low rates perhaps three packets in seven. |
| Folded batches are erased just before the database takes over the log. Up to five seconds of them were written to SQLite only to be deleted. | Part of 4% of the thread, and the suspected stall. |
| The store's held writes keep their keys inline. | Part of 3%. |
| A pack's tail encodes its removed dots only when some have died. | 1%. |

The storm at 110 a second, with and without them, alternately on seeds 8821 to 8823. The machine's load average fell from 260 to 20 meanwhile. Our own limit of 50 s ended the first old run. Every answer of the others was right.

| | Per CPU-second | Wait p50, ms | p99, ms | Cap lag p99, ms | Memory, MB |
|---|---|---|---|---|---|
| Old | -, 151, 162 | -, 27, 26 | -, 274, 119 | -, 1,404, 1,456 | -, 137, 137 |
| New | 158, 161, 169 | 36, 20, 22 | 716, 223, 185 | 1,370, 1,285, 1,485 | 142, 137, 136 |

That is 4 to 7% of the whole edge, and like runs differ by more. We had guessed a quarter of the thread, which is 14% of the edge. Higher rates and `churn.toml` were not timed.
**The price:** a third copy is stored up to 50 ms later, and totals wait longer at the barrier. What that adds to cap lag in a tree of several levels was not measured, and the simulator does not run the driver.

## Not built

- Packs encoded and written on another thread, from a copy of their records. They are the longest stalls, and the largest cost of `churn.toml`.
- Books checkpointed by bytes, so that fewer folded batches wait in memory behind the log.
- One system call for the witness, and not four: 1%.

## Rejected

- **No commit in the turn that replies.** Half of those commits, 13% of all, store only the revision and which batches have a second copy. But without them, an edge that restarts while it is cut off would withhold
  counts that it has shown, and one that comes back unvouched could not honour its latest read tokens.
- **Sending the third copy late.** A roamer's answer waits for every exposed batch at its keeper, who would have to send them all again.
