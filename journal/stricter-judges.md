# Taking back the judges' excuses

Several failing runs had ended in a kinder judge, and a review listed them. Each is now as strict as its promise, in case it was hiding a bug. `scripts/judges.rs` has histories that the judges must refuse, and others that they must pass.

| Judge | It allowed | Now |
|---|---|---|
| A `destroyed` ledger | Any write that three lost disks had, published or not | Some edge must show at least that write's level |
| Agreement, with `replace-after` | 30 s from the end of the repairs, which could take 120 | 30 s from healing, by when every edge must have rejoined. All must agree again after the repairs |
| An edge with a full disk | Not to notice a mate's totals, while that mate showed any add of its own | It must notice each total that the mate shares |
| The report of doubts | No match of amounts and writers, once any total was found lost | Each writer is matched to its own amounts. Only a key whose total that keeper has found lost is left out, and the disks must bear that out |
| A total that outlives its writes | Any ledger's status as its report | The status of the lost write's own ledger. Unless that is sealed, the reported amounts must cover the excess |
| Twins | Every one to be lost | The first at a keeper must count, unless a disk with its stamps was lost, a pair has folded, or an edge was given up |
| "Current" | Any counts, in a cluster of several ledgers | It needs the counts of its own ledgers, and all if no edge may have seemed silent. Counts are still not judged once a disk is lost |
| `current_is_right`, in `faults/independent` | Anything, from a second lost disk to the next agreement | Only the writes that those disks may have taken. `--doctor` catches every lie in seeds 5101 and 5102 of `--disks 2` |
| The old folders | Any byte in a redo log, for six kinds of record | A test opens each archive, and finds each kind. The floor is rightly waived: only versions 3 and 4 wrote one |
| The bytes of a sync after a new SQL file | A carried file, even once every edge has it | A test on a virtual clock allows no byte then. `apply.rs` keeps its limit, since it syncs before edges can know that |

The tests that passed by asserting a bug had already been put under `should_panic`.

## Sweeps

The first seeds were written down beforehand. The machine was shared, at a load of 100 to 260, so these are far short of 20,000 of each kind.

| Code and judges | First seed | Of each kind, and pair | Histories | Failed |
|---|---|---|---|---|
| `de3b896b` | 510000000 | 200, 50 | 6,400 | 6 |
| The same, stopped early | 510001000 | 200 of six kinds | 1,200 | 0 |
| The same code, stricter judges but for "current" | 511000000 | 60, 15 | 1,920 | 1 |
| The same, stopped early | 511001000 | 200 of twelve kinds | 2,400 | 1 |

| Seed | Cause |
|---|---|
| 510000044 of `--forks`, four times, and 511001001 | [Lookups starved checks](bugs/lookups-starved-checks.md) |
| 510000066 and 511000013 of `--changes` | [A false alarm](bugs/false-alarms-of-the-simulator.md#those-that-were-corrected-later) |
| 510000033 of `--changes --slow-links` | A change did not end in 90 s, at 10 KB/s. Each keeper held the same 229 batches, of 524 KB, had been sent over 1 MB of batches, and had retried about 6,000 |

None of these failures came from a stricter judge.

## Older failures, at their own commits

| Seed | At | What happened |
|---|---|---|
| 10079 and 2052 of `--seals` | `1edcf3c4` | Real, and fixed by `4fbe9b56`. Each lost add was the first of a write of two, under a lost total. Doubt was by update, and a game knows a write by its last. With only doubt by whole writes patched in, which acts only from the seal on, both pass |
| 880740 of `--double-losses` | `08db9b75` | Real, and fixed by `f099f9b5`. One keeper was cut off, and two lost their disks. All three then called five totals lost, though their counts had reached each: third copies were not credited. With only that commit patched in, no total is called lost |
| 140000081 of `--absences --slow-links` | `f8a35fed` | A carrier still held 10 batches. Given longer, it agrees in 32 s |
| 140000205 of the same | `f8a35fed` | A keeper with 287 KB of batches still awaited a mate, and had been sent 571 KB. It agrees in 39 s |
| 140000036 and 140000205 of `--changes --slow-links` | `f8a35fed` | The changes end 91 and 126 s after healing, where 90 are allowed. All agree 3 and 13 s later |

The four on slow links end with exact counts. Not played: 31000169 of `--seals --slow-links`, whose commit nobody recorded, 44300001 at `2c0f1acd`, and 66 at `4dcc8f88`.

**A sync of 125 KB in `a_cluster_under_writes_takes_new_files_…` is not traced.** We played its imports and files by hand, under that load: plainly, with an edge paused, and with the phone at another edge each time.
The first sync took 537 KB, or 586 beside a paused edge. The two files cost 2.6 and 8.4 KB every time. Those runs had no concurrent writer.

## A retired keeper that lets go late

Seed 56 of `--changes` said that an edge showed an add which had not reached three disks. All three keepers had held it. One then retired, the pair folded it, and the cluster grew again before the retired edge dropped its copy.
The judge excused an add that "had more disks before the cluster shrank" only if the ledger was still a pair at that moment. It now does so too if the retired edge was its third disk.
