# A backlog that outran its keeper

## The problem

At `64657575`, `driftwood-lab load workloads/storm-with-faults.toml --seed 71404` collapsed. Edge 2 came back from a power loss and did not catch up, edge 0 gave 103 stale lists, and after the next wipe no sync finished for 40 s. `9cbd458` passes the same run.

We suspected lookups for resumed syncs, the three-disk barrier and merging. The metrics cleared them: four edges used under half of their cores, and edge 2 took 250 ms for a turn, where 10 is usual. Its profile was nearly all `ledger/loss/`.

## Causes

1. **Holding back was quadratic.** A keeper that is behind hears its ledger's totals before their batches, so nearly all 40,000 totals look orphaned, and every batch is held back. Each batch measured every total again, and each turn stored them all and walked every cell of every held batch.
   Slow turns shrank the links' windows, so the backlog grew, and nothing folded meanwhile. `9cbd458` did not look for such totals while it caught up.
   Now a batch measures only its own cells, a hold is written once, and reviews pause in proportion to their size. The rules and the stored form are the same.
2. **Totals came with the first page of batches,** and again with every page, which set off the first cause. They now come with the last. Nor does an edge compare totals before its first answer.
3. **An edge went back to its preferred contact as soon as that answered,** though it was catching up. That is how edge 0, which no fault had hit, got no totals of the other ledger. A contact that has caught up now goes first.
4. **Pages chased new batches.** After a power cut of all edges, a crowd's batches came faster than pages. A page now has only the batches that its sender held when it first heard the asker's run. An answer made at that moment would have been valid, however late it came.

**The 103 wrong answers were the product's.** The phones were told "not current", but edge 0 was healthy, could reach two healthy keepers, and the fault had ended over 15 s before. In a second run all its syncs were flagged as stale for 15 s, while edge 1 flagged none. The checker is unchanged.

## What each change gains

One run each, on a busy machine. New builds have no LTO, and the release has, so small differences mean nothing.

| Workload | Build | An edge answered after a power loss within |
|---|---|---|
| The storm | `64657575` | About 35 s |
| Its partition, power loss and wipe, in 70 s | Fix 1 | 7.3 s |
| | Fixes 1 to 3 | 3.5 s |
| All five edges off for 45 s, so that 12,000 phones wait | Fixes 1 to 3 | 35.5 s |
| | Fixes 1 to 4 | 25.0 s |
| | `9cbd458` | 19.1 s |

Fixes 2 and 3 were not timed apart. The crowd cleared by itself in all three of its runs, so retries alone keep no overload alive.

The whole workload, unchanged. Each of these runs passed, with nothing wrong, lost or doubled.

| Seed | Build | Wait p50, p99 (ms) | Retries: catching up | Not current | Not safe | Overloaded | Unavailable | First answer after power loss, wipe (s) |
|---|---|---|---|---|---|---|---|---|
| 71404 | `9cbd458` | 110, 1,724 | 1,323 | 83 | 527 | 44 | 733 | 2.1, 2.4 |
| 71404 | Fixes 1 to 3 | 118, 2,269 | 2,263 | 512 | 661 | 255 | 863 | 3.7, 4.1 |
| 71404 | All | 124, 2,005 | 1,213 | 53 | 645 | 188 | 1,014 | 6.2, 4.1 |
| 90817 | `9cbd458` | 108, 2,476 | 871 | 14 | 545 | 60 | 733 | 2.0, 2.3 |
| 90817 | All | 130, 2,193 | 1,425 | 347 | 627 | 406 | 929 | 3.5, 4.0 |

## Options that we did not build

- **Hold nothing back while catching up,** as the release did. An update under a lost total could then be called safe again.
- **Exempt the batches that a mate has counted.** The mate may be holding them back itself, and a keeper that was only cut off would still pay the quadratic cost.

## Catching it in CI

`every-fault.toml` has 1,000 keys and 250 phones, so it has no backlog to speak of. We tried six real loads of 22 s with 40,000 keys and 40 to 140 returns a second, some with slow links. The broken build passed them all, and on the slowest links both builds took 12 s.
A collapse needs a core that is nearly full, and a test near that point would fail on any busy machine. So `scripts::backlogs` counts work in the simulator: the bytes that a recovering keeper writes, and its passes over all totals. Work of another kind that grows too fast would still show only in the full workload.

## What is left

Recovery under load is slower than in the release. A keeper of two ledgers still hears one's totals from the other's mate, ahead of the batches, and holds those back, at an estimated 50 KB of memory each. Edges that are catching up also take a crowd's uploads, which fills their cores.
