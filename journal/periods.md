# Days: `CURRENT_DATE`, local tallies, and closing old days

## The problem

A daily budget is a counter keyed by day. Before this work, such a counter could be written but not used: no view could name today, and a key, once written, stayed in memory, on disk and in gossip for ever.
A second cap on a view also made a sync carry exact counts where one cap needs only coarse bounds. And a frequency cap for each player needed a key for each player in the cluster.

[The manual](../docs/building/days.md) says how it behaves. This entry says why.

## What `CURRENT_DATE` is

| Option | Verdict |
|---|---|
| A replicated value that an edge writes | A phone that is offline at midnight would stay in yesterday. |
| A hidden tally without a key, which each holder raises by itself | Looked free, since tallies already reach every operator. But each row carries a copy of it, and the optimizer would have to tell its links from real lookups. Not built. |
| **A parameter of the holder, with a rebuild when it changes** | Chosen. No operator knows of days. It costs one rebuild a day. |

An edge cannot know which day a phone is on. Sending the bounds of a window around the edge's own date would make a phone's answer depend on two clocks. So a bound is sent for each open day that has been written, which needs no clock.

Gates of several caps stack, and each stays coarse. The editions of existing views are unchanged, so no phone downloads them again.

## Who closes a day

| Option | Verdict |
|---|---|
| Each edge by its clock | One wrong clock destroys today's counts. |
| A majority of a ledger's keepers, or of the members that an edge sees | A rack shares a time service, and a partition makes a majority of a few. |
| A mark for each tally | More state, and it says nothing that one date and `keep` do not. |
| **One date in the charter, raised by a majority of all edges** | Chosen. Votes ride in hellos, and the charter is already replicated, durable and part of the era. |

Votes lapse after 20 seconds. Otherwise clocks that were wrong at different times would add up to a majority.

## Getting rid of a day

Reopening the edge's core from a pruned disk is the least code, but every edge would do it at the same moment. So everything that holds a number by slot has a `forget`, and the slots are used again.
The design had ruled that out, for fear of a stale slice landing in a slot's new owner. It is safe here because the date is part of the era, so older totals are dropped, and the slices in progress are drained first.
Without reuse, each array by slot grows for ever.

The design also kept early updates unpublished. They are simply counted under their own key: no view of today reads them, and a second path through the tree was not worth it.

## What went wrong

- `sim --days --restores` found a closed day that read as zero. A device took the restored cluster's earlier date as soon as it heard of it, while it still showed its old views. It now does so when its reset ends.
- The same sweep then failed on seeds 19 and 103, and this time the simulator was wrong. It took the effect of an insert from the phone's level afterwards, which is nothing on a closed day. When a restore opened that day, the phone's own write looked made up.
- `why` asked for `SELECT` on a local tally, which an edge never has a row of.
- A phone's outbox keeps its last page of 64 updates, so a few keys of closed days stay on its disk until more are written.

## Measurements

`cargo run --example year` plays a year on six edges in one process. Each day has 10,000 budget keys, 2,000 new keys of a set, and 200,000 billing keys that are only exported. It checks the number of listed campaigns at every edge each day.
These are from one run of the optimized debug profile, on a crowded machine.

| Day | Memory of all six, MB | An edge's disk, KB | Gossip that an edge received that day, KB | Midnight at one edge, ms |
|---|---|---|---|---|
| 4 | 160.1 | 336 | 182 | 72 |
| 10 | 175.6 | 336 | 238 | 134 |
| 30 | 175.6 | 336 | 182 | 95 |
| 100 | 175.6 | 336 | 239 | 83 |
| 200 | 175.6 | 336 | 182 | 103 |
| 365 | 175.7 | 336 | 238 | 136 |

Memory on day 365 is 9.7% above day 4, all of it gained by day 10. Gossip is 31% above, but so it was on day 10.

A second year, on later code and with 2,000 billing keys, printed more days. A day's gossip was about 66, 123 or 179 KB, early and late alike, so single days say little.

| | Day 4 | Day 365 | Days 4 to 10, mean | Days 2 to 14, mean | Days 359 to 365, mean |
|---|---|---|---|---|---|
| Gossip, KB | 66 | 66 | 122 | 135 | 139 |
| Memory, MB | 134.8 | 143.8 | 141.1 | 139.7 | 145.3 |

On a machine with three runnable threads for each core, a midnight took up to 322 ms.
Without `PARTITION BY`, and with 2,000 billing keys, day 30 takes 1,018 MB of memory and 3,480 KB of disk.

## Not done

- A key of `(DATE, BIGINT)` takes the hashed path, not the dense one of a single integer.
- `keep` cannot be changed once it is set.
- The rebuild at midnight is not incremental.
