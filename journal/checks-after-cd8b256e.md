# The checks of the first fixes after `cd8b256e`

All were made by models that had not written the change, on real programs. Each find has its case, but for three that repeat another's, and one whose window is too narrow for CI.

| Check | Of | Finds | Of those, caused by the change |
|---|---|---|---|
| The core, by about 35 recorded histories | `2645536c` | 4 | |
| Clients and connectors | `2645536c` | 15 | |
| The operator's tools | `2645536c` | 8 | |
| The fixes to backups and connectors | `1f7ba8c1` | 8 | 4 |
| The rule for rows | `10297f3b` | 16 | not sorted |
| Calls, and "current" | `10297f3b` | 5 | 2, and part of a third |
| Devices, and bounds | `10297f3b` | 7 | 4 |
| The later fixes to rows and their export | `ad84f5a1` | 2 | 0 |

The open ones are in [the known issues](../docs/known-issues.md). Fixes caused five of those: two differences of the export beside programs of `cd8b256e`, two faults of masks, and a lone keeper's restart. Each fix was kept, since what it cures is a loss, a leak or a false "current" that takes less.

## Recorded histories of `10297f3b`

Eight were played, with edges that keep no ledger, long splits and every fault. None counted anything twice. None was clean: they showed K52 to K54, rows without their adds on devices, and two of the finds above. Their checker knew the old rule for rows, and called the adds of overruled calls lost. One current phone with an add and no row, in seed 77102, is not traced.

## Recorded histories of `ad84f5a1`

`faults/independent/rows --seed 90417` failed three times of three. One history has an insert that a rival replaced unseen, and that was never reported: that is not traced. In another the judge is wrong, since it holds each agreement against reports that were made later. The judge is [mended](bugs/two-saves-hid-an-inserts-fate.md). With that and with lines, the seed passed two runs of two, with debug builds on two cores. The first history was not kept, so that lines cure it is only likely.
Two histories of the other recorder had only known halves of calls, calls that were declined by the new rule, and one delete that a cut-off edge called safe, which probably changed nothing.
The later fixes to masks, to "current" on a side of a split, and to devices' stores have had no attempt to break them.

## Changed tests

A review by reading found nine changed tests looser. Eight were then mended, which nobody has checked. `flow/tests/flow/oracle/previews.rs` still lets any new derivation stand in for a keyless row that should be gone, and has no test of that known issue.
Later changes have had no review: `is_linked` in the simulator's `sources.rs`; the set-up of `piled-versions-of-rows-stall-an-edge`, whose empty write is now declined; and `rows_of_64_kb_go_through`, which contests 39 keys and not 70.
Two new cases had their set-up changed after they were found, and were seen to fail again. `resumed-backup-loses-an-add-that-crossed-a-split` waited for a receipt that is no longer written, so a keeper's snapshot now fails instead. `backup-fails-under-load-in-an-upgrade` no longer waits for edges to agree under load.

## What the fixes cost

- "Current" is withheld in more cases: while a new or wiped keeper takes in its book, at a keeper that is cut off from its mates, for up to 10 s after a late backlog of carried batches, and on a side that holds a safe call with a row and an add but has no keeper.
- One new limit is a shortfall, and is listed as a known issue too: an add that is carried within 1.5 s is owed only from its arrival.
- A call with an insert that has lost waits while all its keepers are down, and its syncs are not safe meanwhile.
- A native write takes a third fsync, and a browser a new writer at each visit that writes.
- None of this has been timed. The manual's figures for the return and for large clusters are of the work in `2645536c`.

## Not done

The planted bugs, the controls as a whole, `split-light.toml`, and the sweeps of 5,000 seeds were not played. The table of every stored record through backup, restore and upgrade is not written.
