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

## Designs, not built

Their gains are estimates. Together they might save a quarter of the thread, and not the half that is wanted.

| Design | Why |
|---|---|
| Batches' messages without priority do not wake a busy edge, and its timers get 50 ms of slack | The last two rows above: a fifth of the turns, and 7% of the commits. |
| Questions and receipts that no client awaits ride with the next packet to their peer, within 50 ms | About 4 packets a return in place of 7, at low rates. A roamer's totals wait for those receipts, so its keeper must then press both mates. A backlog's receipts must not wait. |
| Books are checkpointed by bytes, and just before the database takes over the log | Up to five seconds of folded batches now wait in memory, and are then written to SQLite only to be deleted. |
| The store's held writes keep their keys inline | Moving a commit's writes behind the log is 2% of the thread, nearly all of it searching. |
| A witness in memory takes one system call, and not four | 1%. |
| Packs are encoded and written on another thread, from a copy of their records | The longest stalls. |

## Rejected

- **No commit in the turn that replies.** Half of those commits, 13% of all, store only the revision and which batches have a second copy. But without them, an edge that restarts while it is cut off would withhold
  counts that it has shown, and one that comes back unvouched could not honour its latest read tokens.
- **Sending the third copy late.** A roamer's answer waits for every exposed batch at its keeper, who would have to send them all again.
