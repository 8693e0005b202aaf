# What an edge costs because it is one of many

**The problem.** Among 1,000 real edges of `33facc9d`, at 7 returns a second each, an edge took 92 ms of CPU a second. Its profile, in per cent:

| | |
|---|---|
| Decoding rises, and packing them again for the disk | 9.4 |
| Merging them, and climbing the tree | 7.0 |
| Raising the two replicas, and the edge's own ledger | 6.4 |
| Coding its own reports | 2.8 |
| Commits | 12 |
| The links' thread | 16 |

Each total of a report was decoded, packed, unpacked, looked up and raised by itself, with a branch on whether it had risen.

## Totals, a page at a time

The wire and the disk keep their formats.

- A frame decodes to a plain array by key, and a report is coded from one. Nothing is packed in between.
- A node is raised 64 slots at a time, and so are its parent's sums. A set of slots has one word for each such page. A few totals still go one by one (`tree/raising.rs`).
- A replica takes all of a tally's counts in one pass, and goes the slow way only for those that reach an alarm.
- A report with most of a node's totals replaces the node's record. It used to be logged, and written again at the next checkpoint.

**The gain is small beside the target, and loosely measured.** The machine was crowded, and each figure is of one run, in ms of CPU for each edge and second.

| 48 real edges on four cores, by profile | Before, at 4 returns a second each | With the first form of this change, at 3.8 |
|---|---|---|
| Decoding reports | 4.7 | 3.2 |
| Merging, climbing and saving | 4.7 | 2.9 |
| Coding its own | 2.8 | 1.5 |
| Showing counts in the views | 7.5 | 6.1 |

| `gossip --edges 48 --scale 0.1 --steady --seconds 4`: the core | `33facc9d` | The last form, with other changes to batches |
|---|---|---|
| The storm | 26.1 | 21.0 |
| The ordinary peak | 7.5 | 10.2 |
| Edits alone, which this change does not touch | 0.74 | 1.00 |

Bytes and lags were the same. The last row says that the second run was slower for other reasons, but **a loss at the ordinary peak is not ruled out**: a report of a few thousand totals is now made from a pass over all keys.
No profile was taken among 1,000 real edges. An edge there took 94 to 113 ms/s with these changes, on worse machines than the 92 above. The budget for all that is fixed is 25.

## Links that rest

An edge closed a connection after 10 s without a message. Among 300 edges at 11 roamers a second, a carrier asks each ledger every 9 s. So by calculation a third of all roamers
paid for two new connections, with four ends of a handshake and six round trips, and each kept both alive with heartbeats.

Now the dialler says that it rests, both ends fall silent, and the connection stays for two minutes. That is about 16 KB for each, by estimate. An edge of an earlier release does not offer it, and is treated as before.
Among 1,000 edges at 0.7 roamers a second only a fifth find such a connection. No run has measured this change by itself.

## Not built

| | Why |
|---|---|
| Slots in the order of their keys | It saves one pass of about 1 ns a total, and sparse keys would take 64 slots each. |
| A code of fixed widths, in place of Rice codes | Decoding is now the largest part, at about 60 instructions a total. A new code needs a feature, costs a bit or two more for each total, and the old one must stay. |
| Storing frames, and not totals | A quarter of the bytes, but a new storage version. |
| Showing counts only in waves, and not in rounds too | It would halve the passes through the replicas. But a report's date rests on the round having shown everything. |
| Raising only the keys near an alarm | A stream of changes reads the other replica at every step, and the pass that finds such keys costs nearly as much as raising all. |
| One packet for a link's hello, report and acknowledgement | What one turn sends to an edge shares a packet already. Hellos and waves have different periods. |

## Wrong guesses

- That `array::from_fn` and `map` are free. Without LTO each element was a call, which took as long as the decoding.
- That a turn's fixed work mattered, at 48 turns a second. No one part of it had 0.4%.
