# The last runs

The runs after the last fixes, the failed ones included, all on one 32-core machine. Seeds were chosen beforehand.

## The final runtime

`3e1ed4f` has the final runtime. Later commits change only tests, documents and one message of `cluster retire`.

| Check | Result |
|---|---|
| `faults/independent/run`: 24 histories from seed 9301, of every `--mix` and with `--disks 2`, at a load average of 65 to 80 | All passed: 131,529 calls, 1,799 faults |
| The same, 30 from seed 9101 | 28 passed. **9144 and 9145 of `--mix phones` failed,** since [a clone's write counted in part](clones-write-in-part.md) |
| By hand, with that check's load and judge: five histories of `grow`, `retire`, `retire --gone` and `apply` under 373 faults | Nothing was lost or doubled. **29 commits were refused** for [a SQL file that their edge lacked](found-by-reading.md#a-stamp-from-under-a-later-file). The judge also flagged retired edges for stopping, and one write that met a disk which the harness had just cut |
| By hand: 3,386 writes to two tables, and 9,400 reads of their join, under 56 faults | No read showed part of a write |
| `sim`: at least 20,000 of each of the nine kinds from seed 97000000, and 5,000 of each of the twelve pairs, half from 97500000 and half from 97510000 | **Ten of the 240,000 failed:** see below. One was excused as `lost_totals_passed_unjudged` |
| `storm-with-faults.toml`, seeds 54001 to 54004 | All passed, with nothing wrong, lost or doubled. Agreed in 7.2, 6.3, 2.8 and 3.1 s. In the last three, the slowest 1% waited up to 2.1 s, and an edge took up to 198 MB. We lost the logs of a first try of 54002 and 54003 unread, when the machine went down |
| `scale/split-light.toml --tool-cores 2 --seed 9201`, 1,000 edges | Passed: [see below](#the-1000-edges) |
| All 256 planted bugs | **One survived,** and [is now caught](../mutants.md#two-that-later-fixes-hid). None hung |
| 15 fuzz targets, two minutes each | No crash |

| Seed | Kind | Why it failed |
|---|---|---|
| 97500922, 97501800 | `--seals --slow-links` | Open: [a safe add behind a destroyed one](update-behind-a-destroyed-one.md#under-a-seal) did not count |
| 97510763, 97511422 | `--seals --slow-links` | Open: [a total that outlasted a seal](lost-totals-that-still-hide-adds.md#under-a-seal) hid an add |
| 97510921 | `--double-losses --slow-links` | Open: [a carrier's lost sum](carriers-lost-sum.md) hid adds |
| 97500088, 97510122 | `--changes --slow-links` | Open: [delays under a new layout](slow-links-and-new-layouts.md). No answer was wrong |
| 97502370 | `--changes --slow-links` | Open: a delay, from [batches that were sent again](first-page-sent-again.md). No answer was wrong |
| 97000751 | `--changes` | [The simulator's mistake](false-alarms-of-the-simulator.md), corrected after the sweep, and an independent check agreed. Its story showed [an open bug](gone-edge-that-knows-nobody.md) |
| 97501417 | `--changes --upgrades` | [The checker's mistake](false-alarms-of-the-simulator.md#those-that-are-not-corrected), as we read it. It still fails |

Each of the five wrong counts came after two or three disks were lost together.
To see whether the last fixes had made things worse, we played the same 15,000 seeds of the three pairs that failed on slow links at `99c08da`. Five failed there, against eight, which chance could explain.
Four were [delays](slow-links-and-new-layouts.md#at-an-earlier-commit), **one of them of 151 s,** and 97512311 was [the checker's mistake](false-alarms-of-the-simulator.md#those-that-are-not-corrected).

One test changed with those fixes. Its 200 histories with packs had to take a rare path ten times, and took it nine times. For a while it played 400 and wanted twenty.
An independent check then found that the original passes on the final runtime. So it is back, and the next 200 seeds must pass the same assertions.

## Earlier runtimes

`99c08da` lacks three fixes: of [roll calls](epochs-starved-roll-calls.md), [empty books](keeper-with-an-empty-book.md) and [the storage version](damaged-storage-version.md). `95b5402` differs from it only by [a fix that was taken out again](lost-totals-that-still-hide-adds.md).
All but the 1,000 edges shared the machine with other runs.

| Check | Commit | Result |
|---|---|---|
| `faults/independent/run`: 30 histories from seed 9001 | `99c08da` | 27 passed: 172,508 calls, 2,231 faults. **9041, 9043 and 9045 of `--mix phones` failed** on a clone's write. By hand, that check found the empty books |
| `sim`, 76,000 histories, in four sweeps that those fixes cut short | `99c08da` and after | None failed |
| The independent check, 24 histories from seed 8001, of every `--mix` and with `--disks 2`, and three seeds that had failed | `99c08da` | 24 passed: 155,996 calls, 2,393 faults in all. **7044, 8041 and 8042 of `--mix phones` failed,** since [a clone's write counted in part](clones-write-in-part.md) |
| The same, 21 from seed 7001 | `95b5402` | 19 passed. **7042 and 7044 failed** likewise, and 7044 also on a false doubt |
| The same, 27 from seed 6001 | `084efa5` | 22 passed. **6043 to 6045 failed** likewise, **6034** on a false doubt, and **6006** on [an older row](older-row-comes-back.md) |
| `storm-with-faults.toml`, seeds 53001 to 53003 | `99c08da` | All 281,789 syncs finished, with nothing wrong, lost or doubled. Agreed in 2.5, 3.3 and 11.9 s. The third shared its cores with builds: its slowest 1% waited 47 s, and an edge took 857 MB, against 2 s and 214 MB in the others |
| The same, 52001 to 52003 | `95b5402` | All passed. Agreed in 2.3, 8.2 and 10.7 s |
| `sim`, at least 8,000 of each of the nine kinds from seeds 92000000 and 92100000, and 2,000 of each of twelve pairs from 92500000 and 92600000 | `99c08da` | **92600502 of `--absences --slow-links` failed:** a cloned phone was not current after 30 s, which is [since fixed](epochs-starved-roll-calls.md). A few were excused as `lost_totals_passed_unjudged` |
| `sim`, 121,500 histories, in four sweeps that later fixes cut short | `dd5b1c6` to `95b5402` | None failed. Smaller runs beside them did: see below |
| `scale/split-light.toml --tool-cores 2`, 1,000 edges | `95b5402` | **Failed** on two late reads: [see below](#the-1000-edges) |
| All 240 planted bugs, and later all 251. The tests of many seeds ran only where no other caught the bug | `dd5b1c6`, `99c08da` | One survived each time, and none hung. Both [are now caught](../mutants.md#two-that-later-fixes-hid) |
| 15 fuzz targets, two minutes each | `99c08da` | No crash |

With two disks lost in a round, the independent check does not judge losses or doubling.
By hand, independent checks also found [a silent loss](zeroed-log-header.md), which is fixed, and two open bugs: [a write across a damaged page](write-across-a-damaged-page.md), and [a keeper that forgets what it held back](lost-totals-that-still-hide-adds.md).

Before those fixes:

| Check | Commit | Result |
|---|---|---|
| `faults/independent/run`: 27 histories from seed 4001, of every `--mix`, and three with `--disks 2` | `3b4591e` | 26 passed: 145,661 calls, 2,393 faults. **Seed 4034 of `--mix starved` failed** |
| `storm-with-faults.toml`, seeds 51001 to 51003 | `3b4591e` | All 282,624 syncs finished, with nothing wrong, lost or doubled. Agreed in 5.3, 7.0 and 4.9 s. 198 MB an edge at most |
| `sim --first-seed 60000000`, 8,000 each: plain, `--seals`, `--double-losses`, `--absences`, `--restores`, `--upgrades`, `--calm`, `--slow-links`, `--changes` | `f4a8c7d` | **Two failed:** 60004517 of `--upgrades`, and 60004169 of `--changes` |
| `--first-seed 60500000`, 2,000 each of eight pairs of kinds, and 1,000 each of the other four | `f4a8c7d` | **Two failed:** 60500193 of `--changes --upgrades`, and 60501310 of `--double-losses --slow-links` |
| `scale/split-light.toml --tool-cores 2`, 1,000 edges | `3b4591e`, `b990e06` | [See below](#the-1000-edges) |
| The 35 planted bugs that were new or had moved | `f4a8c7d` | Two survived, and [are now caught](../mutants.md#two-that-later-fixes-hid). The other 205 were last run before these fixes |
| 15 fuzz targets, five minutes each | Before these fixes | One [crash](impossible-revision.md), since fixed. Not repeated, though messages have changed |

### Their failures

- **60500193** was a real bug, [since fixed](shortfall-counted-twice.md): a clone's add counted twice.
- **60501310** is a real bug too: after two disks were lost, three safe adds showed as two. Two of them had [passed a lost total](lost-totals-that-still-hide-adds.md) during the search for it.
- **60004169** missed the simulator's limit of 30 s, since one cloned phone was not yet current. Given longer, it agrees in 32 s, within the promised 60. The limit is unchanged. It was [a real bug](roll-call-debt.md), since fixed.
- **60004517** was the checker's mistake. An edge had stored a SQL file and its rival in one transaction, and the simulator noted only the one in force. An independent check agreed with the correction, and the seed is in CI. A replaced machine that lives on is still noted only for its file in force, which is enough: it takes one message a transaction.
- **4034** saw an ad whose contract was absent before the read and after it. The contract was inserted and deleted while the edge was cut off, and the edge took in its backlog during that read.
  We infer that the check is wrong, since the state in between was not recorded. An independent check has since agreed that the promises allow it, and [now allows for such a state](../../faults/independent/README.md). The seed was not run again.
- An earlier independent check, of 32 histories, found [an empty backup](empty-backup.md), which is fixed. Two more of those failed by that check's own mistakes.
- Sweeps during the fixes found two more bugs: [adds that pass a lost total](lost-totals-that-still-hide-adds.md), which is open and failed seed 73100040 too, and [a sum without its shares](sum-that-outlived-its-shares.md), which is fixed.
- 70100081 and 70130551 of `--double-losses --slow-links` were [the checker's mistake](false-alarms-of-the-simulator.md). No script guards that correction.
- Two tests failed in CI by their own mistakes, and an independent check agreed with each correction. One's limit of bytes left out the edits that a phone relays, and the other damaged a page of updates by chance.
- `a_cluster_that_is_restored_from_a_backup_under_load_counts_what_follows_exactly` failed once under a load average of 130: a phone had taken two writers, and not one. The assertion was wrong.
  A phone leaves a slow edge, and after three syncs in another ledger it moves there, which takes a writer. With one phone sent to the other ledger's edge, the test fails in just that way. Nothing else in that test takes a writer without a fork.
  It now demands exactly one writer for each stay in a ledger, and so still none for the restore.
- Later sweeps failed on 72000151 of `--changes --slow-links`, [a real bug](window-forgot-its-queue.md) that is fixed, and on 72000008 of `--changes --upgrades`, which was the checker's mistake.
  There a new edge reached only a machine that had been replaced, which neither of them knew, and caught up from it. The checker wanted it to have some edge's state, and did not count that machine as one. A script now shows it.
- Seed 27000146 of `--changes` once had batches stuck. It has not recurred, and we never showed its cause.

## The 1,000 edges

Each is `split-light.toml` on a real disk. An asterisk marks a build without link-time optimisation, which is slower.

| Commit | Edges, and their cores | Result |
|---|---|---|
| `25ea48d` | 1,000 on 24 | [**Collapsed**](collapse-after-a-split.md) at the first split, and was ended by hand |
| `6b96433`* | 1,000 on 30 | **Collapsed** likewise |
| `33c14bf`* | 270 on 8 | Passed, and agreed in 15.4 s |
| The fix for the collapse alone* | 270 on 8 | Passed, in 21.6 s |
| The same | 1,000 on 30 | Passed, in 24.5 s |
| The same | 270 on 6 | **Failed,** but recovered. Nine reads of a counter, 15 to 16 s after healing, lacked counts, where the tool allows 15 s. Agreed in 35.0 s |
| `3b4591e` | 1,000 on 30 | Passed, in 27.2 s. Cap lag p99 was 3.3 s away from faults |
| `b990e06`, whose tool also checks the lists that are not called current | 1,000 on 30 | Passed, in 30.7 s. Cap lag p99 was 3.3 s. The tool was at times late |
| `95b5402`, `--seed 9201` | 1,000 on 30 | **Failed.** Two reads of a counter, 15 to 20 s after healing, lacked counts, where the tool allows 15 s. Agreed in 31.2 s. Cap lag p99 was 3.4 s away from faults. We ran no control with this seed |
| `99c08da`, the same seed | 1,000 on 30 | Passed, in 31.3 s. Cap lag p99 was 3.3 s. The tool was at times late |
| The final runtime, the same seed | 1,000 on 30 | Passed, in 21.1 s. Cap lag p99 was 3.3 s |

In the run of `99c08da`, the cores were saturated for about 15 s after healing, with over 1,200 threads ready to run. That is the likely cause of the late reads, but we have not shown it.
No run that ended lost or doubled an impression. The times to agree include the wait for the last phones, which back off. They are within the promised 60 s, but above our target of 15, which earlier versions met with a tool whose light phones did not retry.
The collapsed runs had fewer cores or a slower build than those that passed, so these runs alone do not measure the fix. Its parts have tests.
