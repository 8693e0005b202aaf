# A short CI whose verdict does not depend on load

CI took 25 to 40 minutes on 32 cores, and two landings were lost over one or two fault cases. The aim is under 15 minutes from a cold build, with no test dropped or loosened.
No case had its own cores, all shared one disk's syncs, and an edge changes its answers once it is a second late. With 533 cases, a flake in 800 fails half of all runs.

## Where the time went

| Step, each after the last | Minutes |
|---|---|
| Builds, lints and the tests that only compute, side by side | 5.5, and more for two old releases |
| Other test programs, one at a time: `timed` 269 s, `stories` 74, `cli` 38, `lab` 32, the comparisons 27, `sdk` 20 | 8.7 |
| 133 scripted cases, eight at a time | 3.7 |
| 400 case files, twelve at a time, by name | about 11 |

The first attempt had made only the first row parallel, on the rule that nothing which judges by the clock may get more company. Own cores keep that rule, and need no turns.

## The cases

512 cases were played on the release `c662031f`, **each on one core**, eight at a time, while builds ran at the lowest priority on the same cores. They took 7,968 s, and 2,449 s of CPU.
511 had the right verdict, and every open bug showed. The other could not be played, since the load tool wants a core of its own. The guess had been that clusters of six to 24 edges would fail on one core.

| Choice | Why |
|---|---|
| One core for 463 cases; two for 30 that kept one half busy; three or four for 20 | About 11,000 core-seconds. Four cores took `backup-under-load-holds-half-a-write` from 119 s to 25, and the random histories gained nothing |
| Four for the cases that hold many connections | An edge has one network thread on one or two cores, so those would have tested less. The other cases now meet fewer races between an edge's threads, and more preemption |
| Two for a case that is not in the table | A new case then runs with slack, and a forgotten line costs only time |
| Strictly longest first: the head of the queue waits for its cores | A core comes free about every second. To let others pass would starve the wide cases |
| An ext4 image in memory for each | It takes 46 ms to make. A tmpfs would turn off the witness's syncs. Syncs are now nearly free, so only a case that injects a slow disk has one |

## The rest

- **Test programs run beside the cases,** three at a time on 32 cores, each on four. They hand their cores to the cases when they are done. They keep the real disk, which the cases have left.
  A fixed split was simpler, but leaves 12 cores idle whenever the two sides' times drift apart.
- **What only computes runs under `SCHED_IDLE`,** and the test build at nice 19. The cases use a third of their cores, so this fills the rest. A phase of its own would cost its whole time.
  The price: other programs on the machine starve those steps. That costs time and no verdict.
- **A program shares cores only if it is listed.** Listing whole crates without IO was wrong: a unit test of `LIKE` asserts a duration.
- **One nextest queue** was not tried. It gives each test a process, so the locks by which `timed` takes turns would silently stop working.

## The cold build

The release build is the critical path. On ten cores of a machine with a load over 100, it took 886 s:

| | Until |
|---|---|
| Dependencies. OpenSSL's `make` got one job in ten from cargo, and the edge waited for it. The generators of bindings held the rest for minutes, in thin LTO | 600 s |
| The edge, and the lab's library | 680 s |
| Thin LTO of `driftwood`, `driftwood-lab` and `driftwood-handset` | 886 s |

So the build now links only what the cases run, and does not optimise the generators. The chores' own build, which all else waits for, went from 56 s to 18 without optimisation, on a machine as busy.
Lints and the planted bugs' types use that profile too, since they built macros, SQLite and OpenSSL optimised and never ran the last two. Those gains were not timed by themselves.
Thin LTO stays, though it is about a third of the build: the cases should run what is shipped.

## The first whole runs

With the dependencies built and the workspace's crates changed, a run took 13 min 22 s on 30 cores. The release build ended at 216 s, and the test build at 268 s.
One test failed: the load tool's sabotage of resumed syncs went unnoticed. It shows only if a phone comes back before its count has spread. On four cores the tool has one, its phones waited 750 to 2,100 ms, and it noticed
in one run of five. `c662031f` missed it too, in one run of two. On eight or sixteen cores they waited about 50 ms, and it noticed in nine of nine. So `timed` has eight cores, and the test is unchanged. On a small machine it can still fail.

## Checks that were taken back

| | Outcome |
|---|---|
| No run played the controls | `cargo xtask test --controls`. All 377 passed on `c662031f`, in 4,986 s of cases. The scripted cases and the random histories have none |
| The command's tests deleted the warning "may not be current" | A read now waits until it is current. 19 tests had met the warning. Two reads must be right at once, and judge their first answer: at an edge that starts alone, and with a token |
| Restarts lost nothing only "one by one" | The words were meant for "no read or write waits". `restart-at-once-loses-a-write` passes on `c662031f`, so the promise is whole again |
| `full-spool-is-never-exported` took any rows, if enough | It wants exactly the safe adds, and the write in doubt whole or absent |
| `write-of-9-mb-is-refused` read its limit from the documents | It wants the write taken, and reads it back |
| `two-phones-of-one-player-erase-each-others-pieces` was a race | Its bug showed in ten runs of ten, once by 1%. Four pairs must now each get through, and it is no race |
| Other races | `phone-carries-an-edit-past-its-token` showed in 11 runs of 11, and the other three in their one run. Why they ever passed is not traced, so they stay races |

## Two cores, no root, a tmpfs

The test programs that use processes, sockets or disks were run on two cores of a loaded machine, as `nobody`, with a tmpfs on `target/tmp` and `/var/tmp`.
The guess was that two cores would fail many. They failed none: `cli` passed in 289 s, `stories` in 441 s and `edge` in 70 s.
What failed was the lab, which refuses a folder where a sync is free: all of `timed`, both comparisons of servers, and twelve tests of `lab`. Those are now skipped there, by name and with the reason.
Letting them run on a tmpfs was the other option, but they would pass while testing less than their names say. The Kotlin test failed too, because Maven needs a home folder and `nobody` has none.
On a disk, as root, those same tests passed on two cores: `timed` in 598 s, the comparisons in 50 s, and those of `lab` in 86 s. So nothing is skipped for want of cores.

## Later runs

| Run | Cores | Time | What failed |
|---|---|---|---|
| Cold, on a fresh machine, before the JavaScript SDK | 32 | 15 min 36 s | `export-misses-a-lost-commit`, whose [cause is fixed](connectors-that-guessed.md#a-second-pass) |
| With browsers, and the release build all but done | 26 | 15 min 2 s | A path of the simulator that one history in 300 had reached by chance. Twenty more histories now aim at it |
| With browsers, dependencies built | 28 | About 16 min | Held uploads were read without being decoded, so damage went unreported. One of those twenty histories called a clone's write safe. A story expected "safe" of a restored backup, which is now in doubt. A rebuild during the run broke one test |
| The same, mended | 30 | 16 min 24 s | The mend decoded a note that was stored without its tag, so an edge did not restart |
| The same, mended again, with `protocol` and all above it rebuilt | 31 | 13 min 52 s | Nothing |

The cases take about 11,700 core-seconds, at a sixth of their cores. To pair light ones would save perhaps 100 s, and was not tried, since a verdict would then depend on its neighbour.

## Not yet shown

No cold run with browsers has been timed. `--quick`, a run on two cores and all the controls have not been played with the code of storage version 11.

## A run that failed with an empty log

The work after `cd8b256e` passed where it was written, and then failed from a fresh clone, after 2,385 s. Only part of that output survives. In it `drained-full-edge-takes-no-write` ends as `ERROR` after 42 s, and the end of its log is empty. In the same moment another step ends early, with a log that stops in the middle of a line.

The first guess was that a write had hung for the kit's 40 s, or had been refused with another code. In 12 runs of the case and 12 of its first half, on crowded cores, the disk filled after 14 to 18 s, always with 507. With its waits of 5 s and 20 s the case reaches its verdict at about 42 s whenever the race goes well. A case that raises prints its traceback, so an empty log means that nothing could be written.
So the disk under `target/` was most probably full: a cold run takes 25 GB, and the builds of several checkouts were still there. That is inferred, and not reproduced. A step that fails now tries to write 16 MB beside the logs, and says so if it cannot.

## Earlier releases

The cases need `c662031f` and `cd8b256e`, which are both served. They are built from the history beside the release build, one after the other in one folder so that they share their dependencies, at `opt-level = 1` and without LTO. No case times them.
