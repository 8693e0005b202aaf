# The last check

The independent check, repeated after the round's last fixes. It ran at `d9c5a3c`, and parts were repeated after each of the two bugs
that it [found](#what-failed) was fixed: at `99ade73` and `75457ee`. The loads ran only at the first, and nothing was fuzzed at the last. All figures are ours.

Most of it ran side by side on 12 virtual machines of 8 cores. Their speed varies, and on one the host took 13 to 27% of each core.
The rest ran on 10 to 14 cores of a machine that was doing other work. Read every time as rough.

## The storm with faults

`driftwood-lab load workloads/storm-with-faults.toml --seed S --json`, at `d9c5a3c`, on seeds chosen beforehand.

**On the virtual machines all three failed.** Five edges leave the tool three cores, and those are too few. Before the first fault it finished
155 to 245 syncs a second, of about 300. By 150 s it finished under 30. At 165 to 190 s it died of its limit of 20,000 open files.
No answer was wrong until then. One edge reached 760 MB. We blame the tool, whose cores were the busy ones, but did not prove that the edges would have recovered.

While those still ran, we chose to run each seed once on more cores. (A first start of 4102 was stopped seconds into its history, to free its cores.)

| | Target | 4101 | 4102 | 4103 |
|---|---|---|---|---|
| Cores | | 14 | 12 | 10 |
| Faults injected, skipped | none skipped | 14, 0 | 14, 0 | 14, 0 |
| Syncs finished | all | all 94,193 | all 94,076 | all 94,078 |
| Wrong, lost, doubled, backward | 0 | 0 | 0 | 0 |
| Agreed after the last fault | 15 s | 5.2 s | 4.4 s | 6.7 s |
| The wiped edge answered after | 30 s | 2.6 s | 2.8 s | 2.3 s |
| A return's wait, p99 | | 2.1 s | 2.2 s | 2.2 s |
| Edge memory | | 268 MB | 277 MB | 288 MB |

## The rest, on the virtual machines

| Command | Target | `d9c5a3c` | `99ade73` | `75457ee`, debug build |
|---|---|---|---|---|
| `sim --first-seed 1000000 --seeds 100000` | no failure | **1 failed** | none; agreed within 22 s | none |
| `sim --calm --first-seed 1000000 --seeds 2000` | no failure | none | none | none |
| Each of 14 fuzz targets, 600 s | no crash | **`catalog` failed**; the others tried 0.4 to 12.9 million inputs | `catalog` only, from its earlier corpus: 2.2 million inputs, no crash | not run |
| `audit --edges N --seed S`, S from 5200 to 5244, N = 1, 2, 3, 5, 9 in turn | nothing broken | **5216 failed**; 44 passed | **5202 failed**; 44 passed | 45 passed |
| `load workloads/steady.toml --seed 5101` | nothing wrong | passed: 92,859 syncs, agreed in 0.8 s, 131 MB | not run | not run |
| `load workloads/storm.toml --scale 0.1 --edges 30 --seed 5102` | nothing wrong | passed: 3,012 syncs, agreed in 2.0 s, 136 MB | not run | not run |

### Twenty minutes

`driftwood-lab load workloads/tails/long.toml --edges 5 --scale 0.2`, at `d9c5a3c`: 120,000 returns, none wrong, p99 156 ms. The ranges are over the five edges.

| At | 1 min | 5 min | 11 min | 12 min | 20 min |
|---|---|---|---|---|---|
| Memory, MB | 103-123 | 105-123 | 106-123 | 119-132 | 119-132 |
| Disk, MB | 26.0-30.3 | 26.1-30.4 | 26.3-30.9 | 26.3-30.9 | 26.5-30.9 |

**Memory is flat but for one step,** of 9 to 13 MB near 700 s. A run at `--scale 0.1` had it at about the same time, so it follows time or edits, not phones.
We did not trace it, and twenty minutes cannot show whether it repeats. **Disks grew by about 0.5 MB each,** and by about as much with half the phones.
A phone's mark is 40 bytes. So growth is small, but these runs cannot show that it comes only from phones.

We stopped two other runs, in which the tool could not keep up: `--scale 0.5` on three cores, at once, and `--scale 0.2` on two, after twelve good minutes.

## What failed

1. **Sim 1087441,** and 2024137 in a rehearsal. The check was wrong: see [simulation.md](simulation.md). Someone else read the change.
2. **Fuzz `catalog`.** A real bug, now fixed: see [hostile-input.md](hostile-input.md).
3. **Audit 5216: a replaced row came back.** One edge took three inserts of one key in a `KEEP ALL` table, all only saved, and was wiped. Clients then committed
   the first and a later one again, but not the one that had removed the first. An edit removes only what is alive when it is stamped, so both showed.
   That is stop 1, which now says so. The audit excused just that, [until the system no longer needed it](bugs/lax-checks.md). Someone else read the change.
4. **Audit 5202: a safe write was lost with one disk.** A real bug, now fixed.
   A `MERGE MAX` column was 1. A cut-off edge raised it to 7, and then stamped `set level = 5`.
   `Draft::update` stamped a write that lost as a death with no value. The stamp was committed at another edge, and called safe. The first edge's disk was lost,
   and the column stayed 1. Now every offer travels with its value. The audit is unchanged. Only 1 run in 90 had met this, and a seed does not fix how
   processes interleave, so the 45 clean runs prove little about it: `an_offer_to_a_max_column_survives_the_loss_of_what_beat_it` does.
   Someone else read the change to the dataflow tests' model, which now keeps every offer and so asks for more.

## The second round

After clusters had learned to change, and after the fixes that [the reviews](reviewing-tests.md) and [the independent check](auditing.md#an-independent-check) asked for.
All ran on the runtime of `8763f37`, which no later commit of the round changes but for the console's page. Seeds were new, and chosen beforehand.

| Check | Result |
|---|---|
| The independent check's audits and stories again, 35 runs | All passed, the two that had found holes among them |
| `storm-with-faults.toml --seed 9211`, on a quiet machine | All 93,841 syncs finished, and nothing was wrong, lost or doubled. Agreed in 1.6 s. 183 MB an edge at most |
| `sim`, 3,000 histories each: plain, `--absences`, `--seals`, `--upgrades`, `--restores`; and 500 `--calm` | None failed |
| `sim --changes`, 3,000 histories | **One failed, and is open** |
| 14 fuzz targets, a minute each | `edge-disk` failed in its own harness, which read a fixed application from an edge whose damaged disk held another. Mended, read by someone else, and then clean |

**The open one:** `driftwood-lab sim --changes --first-seed 300101 --seeds 1 --trace`. The cluster shrinks to edge 1 alone, and grows again. Edge 1, which cannot write its
`cluster.toml`, is then wiped. For half a second it knows of no edge 5, and calls an add safe within 5 ms. Afterwards its folded state and its mate's each have what the other lacks,
so neither can adopt: the ledger stays short, and the retirement that was under way never ends. We read this as stop 9, reached through the old charter of a retired edge.
We had not confirmed that, or fixed it ([we have since](catching-up.md)). An edge that is catching up should probably never conclude that it is alone from a charter that it was told.

**Not run:** most of this round's planted bugs through `cargo xtask mutants`. Nothing asserts that carriers let go of their batches while a keeper stays dead.

## After the fixes of wrong answers

The large simulations ran three times, each on new seeds, on 16 to 28 virtual machines. At `5dd30c2`, 12 of about 188,000 histories failed. At `80ffa2a`, 5 of 240,000 did. All those pass now: some showed bugs, and some a wrong check.
The last run was of `320c4ae`, after the last change to the runtime.

| Check | Result |
|---|---|
| `sim --first-seed 3000000`, 100,016 histories | None failed |
| 20,020 each of `--double-losses`, `--seals`, `--restores`, `--upgrades`, `--absences` and `--calm` | None failed |
| 20,020 of `--changes` | **Four failed** |
| `storm-with-faults.toml`, seeds 13016 to 13018, each on 8 cores | All 281,834 syncs finished, and nothing was wrong, lost or doubled. Agreed in 2.6, 6.1 and 10.8 s |
| The same at `80ffa2a`, seeds 12016 to 12018 | Nothing wrong either. Agreed in 2.1, 2.6 and 53.6 s. In the slow one the load tool ran over a minute behind |
| 143 planted bugs | All caught, once [six survivors](mutants.md#a-second-guard-hides-the-first) were dealt with. Twenty ran at `320c4ae`, and the rest at `8f9f82b` |
| [The independent check](auditing.md#an-independent-check-of-lost-disks-and-partitions) | All 11 random runs passed. **12 of 135 stories failed**, all of them [a phone that crosses a partition](crossing-a-partition.md) |

The four were 3002382, 3003427 and 3017463, in which an add was called safe on one edge just as the cluster shrank, and 3014679, which lost an edit that nobody had been told of.
They and the twelve stories have since been fixed.

## After packs

Each sweep of the simulator used new seeds, and most found something. So we swept again after each round of fixes.

| Commit | Histories | Failed | |
|---|---|---|---|
| `5c99172` | 168,000 | 4 | Fixed |
| `f6065d0` | 240,000 | 4 | Fixed |
| `308f20c`, the first with packs | 115,000 | 2 | Fixed. One was an old bug: a download that was resumed could keep stale counts |
| `e8a2c44` | 240,000 | 3 | The check was wrong |

In the last three (`--absences` 16002573, `--changes` 16008314 and 16010465) an edge caught up without a mate whose disk was full, and which therefore answered nothing. One had left that mate out, as it may.
The other two were the first edges to serve in their seats, and so had promised nothing. The check took a mate with a full disk to be reachable, and asked nothing at all about a mate that was down.
It now asks for all that *every* mate had, and excuses a silent one only for those two reasons.

At `e8a2c44`, `storm-with-faults.toml` on seeds 16300 to 16302 finished all 281,796 syncs with nothing wrong, lost or doubled, and agreed within 1.8 s.
Five of 206 planted bugs survived, and two more made a test hang.

## One script

Two rounds left this check undone, since it was a list of commands that each wanted the machine. It is now [`faults/last/check.py`](../faults/last/README.md).
It reuses the fault cases' queue of cores. We chose against one job for each case, since `faults/run` would then read its catalogue a thousand times: it is handed each core as the histories finish.

Writing it showed three gaps. The check of a release never installed the npm package, and took only the Python SDK from git. `cargo xtask upgrade --from` could not start an edge of `c662031f`, which refuses `founded` in `cluster.toml`.
And nothing took that release's data through a rolling upgrade under load: the archived samples are all of stopped clusters. `upgrade.py` does, and found nothing wrong with `6d29e789` in two runs.
We had meant it to show that a follower resumes from its slot. A follower's slot is temporary, so there is none to resume from.

### What a load could hide

| Gap | Now | Not chosen |
|---|---|---|
| A load passed though no sync ended current | Without faults each must. From 15 s after the last fault, an edge at which five syncs began must have ended one current. Every edge must also call a last sync current. | Last syncs alone: they would pass a cluster that recovers only once the load stops. |
| The first 20 wrong answers hid all others | Findings are counted by kind. An answer that was not called current is judged a second time, against the last agreement, which tells stale from wrong. | Going by the flag alone: it would call an invented row stale. |
| Counters were not judged unless every sync finished and all edges agreed | Each edge's last counters are held against all that was sent, and all that was called safe. | One total for each edge, which is 8 bytes and not one or two a campaign: errors would cancel. |

## This release

The script ran once on `0516b575`, the last change to the product, from seed 9400. Parts 3, 5 and 6 ran on `6b34b522`, which is five small changes earlier; 3 and 6 on a quiet machine. **Parts 1, 2 and 3 each have a failure, and part 6 missed its targets.**

| Part | Result |
|---|---|
| 1. Histories | 23 of 24 passed. None has a browser. |
| The same for compound tallies, top K and absence: `faults/independent/views`, seeds 9431 and 9432 | One passed. The other showed a row's maximum before its counters, in current reads. |
| 2. Cases | As expected in CI, on that commit |
| 2. Controls | All 461 passed |
| 2. The simulator's sweep | **1 of 3,120 failed:** an edge was current without an edit. It is a known issue. |
| 2. Planted bugs | Of 12 drawn from 580, 10 were caught. `no-batch-is-a-probe` and `edits-leave-before-their-batch` survived. |
| 3. `storm-with-faults.toml` | Passed: 94,111 syncs, a p99 of 1.8 s, and agreement 9.9 s after the faults |
| 3. `split-light.toml`, 1,000 edges | **Failed** on 16 stale answers that said so. All 4,022 syncs finished, and edges agreed after 23.6 s. |
| 4. An upgrade from `c662031f` under load | Passed, with old games, with new ones, and with its folders, stamps, backup, spools and queues |
| 5. Packages | Passed on `6b34b522`: the command, C, Unity, Kotlin, the wheel, npm and the image. `cargo xtask release` took 58 minutes on three cores. The installs from git passed on an earlier commit, and were not run again. |
| 6. Against `c662031f` | [1.36, 1.50 and 1.49 times](top-rate.md#against-c662031f) its returns per CPU-second. The target was 2.1. The p99 missed its 250 ms in all three runs. |
| 6. Against the first complete version, each with its own tool and `storm.toml` | 502 and 584 against 120, 97 and 107. Our third run was stopped for want of time. Two of that version's runs had wrong answers. |

`compare` was not run beside Redis and PostgreSQL.

| Histories | Promises | Checked; held |
|---|---|---|
| Counts and tables | Nothing lost; nothing twice; whole writes; only safe is called safe; no read exceeds what was written; none goes backward; later edits win; tokens; streams; "current"; caps; nothing refused for want of a network; commands run again; agreement | 11; 11 for each |
| | A view equals its SQL | 11; 10 |
| Slices | The eight of `faults/independent/README.md` | 3; 3 for each |
| Rows | The nine there | 8; 8 for each |
| A crossing, and a starved edge | | 2; 2 |

**The sweep's failure is older than this release's last changes, and not rare.** We then played `sim --slow-edges --changes --first-seed 9420 --seeds 600`. Six failed at `0516b575`: 9443, 9794, 9989, 9991, 9998 and 10019. Six failed at `6d29e789` too, five of them the same.
Four of the former were current without an edit or a count. One said that it had caught up without all that a mate had, and one could not tell that it was behind. None is traced, so the judges may be at fault in some.

**The view of seed 9401.** An edge had just woken from a pause. While it was read, it took an update of a row, and then an earlier delete of that row which it had missed. The view equals the tables with the update and without the delete, which is a state that the edge had.
The judge lets only a later write end a passing row. So we take the judge to be wrong, but nobody else has checked that, and it is unchanged.

**The maximum before its counters** had been found before. We changed the manual and not the product: a compound tally's row now promises only what any write to several tallies does. The script still holds it to "all or none".
