# The last runs

The runs after the last large fixes, the failed ones included. `25ea48d` has the final runtime. `114cc88` lacks two small fixes, [an impossible revision](impossible-revision.md) and
[a view that cannot be read](updated-game-offline.md). All ran on one 32-core machine, and all but the 1,000 edges shared it with other runs.

| Check | Commit | Result |
|---|---|---|
| `faults/independent/run`, seeds 1001 to 1012, and 1101 to 1104 with `--disks 2` | `6107b79` | All 16 passed: 94,565 calls, 989 faults |
| The same, seeds 2001 to 2012, and 2101 to 2104 | `25ea48d` | All 16 passed: 92,910 calls, 1,041 faults |
| `storm-with-faults.toml`, seeds 41001 to 41003 | `25ea48d` | All 281,810 syncs finished, with nothing wrong, lost or doubled. Agreed in 5.0, 3.2 and 3.0 s. 195 MB an edge at most |
| `sim --first-seed 40000000`, 2,000 each: plain, `--seals`, `--changes`, `--double-losses`, `--absences`, `--restores`, `--upgrades`, `--calm` | `114cc88` | None failed |
| `--first-seed 40500000`, 500 each of `--upgrades` with `--seals`, `--double-losses`, `--absences`, `--restores` and `--calm` | `114cc88` | None failed |
| 2,000 of `--slow-links` | `114cc88` | **Six failed** the simulator's limit of 30 s: 40000295, 40000459, 40000659, 40001218, 40001299 and 40001999. Given longer, they agree in 31 to 35 s, within the promised 60 |
| 15 fuzz targets, five minutes each | Shortly before `114cc88` | `edge-disk` [crashed](impossible-revision.md), and was clean for five minutes after its fix. The rest were clean |
| Every planted bug | Shortly before `114cc88` | Eight survived, and [now have tests](../mutants.md#eight-survivors-of-a-later-run). None hung. Those planted since were not in that run |
| `scale/split-light.toml`, 1,000 edges | `25ea48d` | **Failed**, and is open |

The sweeps are a tenth of the 20,000 of each kind that we had meant to run, and `--changes` was not combined with `--upgrades`. With two disks lost in a round, the independent check does not judge losses or doubling.
Before the last fixes, seed 27000146 of `--changes` once had batches stuck. It passes now, but the simulator's draws have moved, and we never found its cause.

## The 1,000 edges

All was well until the first split, at 30 s: no retries, and waits under 1.5 s. Within 20 s nearly every sync met silence, `overloaded` or `catching_up`. None finished from 65 s to 120 s, though that split was to heal at 70 s.
Two lists that were called current had an ad at its cap. During the second split, lists were called current that lacked edits made 35 s or more before, and the tool counted 13,191 wrong answers.
It was itself late, with a kill 90 s behind its time, so some of those may be its own. The load average was above 1,000. Our time limit ended the run at 285 s, so nothing says whether the counts were exact in the end.

The same workload [passed on a tmpfs, and all but passed on a disk](../a-thousand-edges.md), at `ed2b51a`. We did not run an earlier version on this machine, so we cannot tell a regression from a slower machine.
The suspects are the fixes that add work to each round: [reports that go even when empty](stale-lists-called-current.md), [a record in each commit](token-after-a-power-cut.md), and [transfers that are no longer given up](slow-links-between-edges.md).
The cap lag of 32 s at that size could not be traced in such a run.
