# A shorter CI, and tests on a small machine

CI took 23 minutes on a fresh machine with 32 cores. It must stay under 25, and the aim was 12, with no test dropped or loosened. **The aim is not met:** the estimate is now 18.
The rule was that a flaky run is worse than a slow one, so nothing that judges by the clock gets more company than it had.

## Where the time went

"Before" is a run with everything built, in seconds. The first row is what is left of the 23 minutes after that run's 867 s.
"After" is **an estimate from the critical path**: the only machine at hand had a load of 100 to 250 from other work. Each run now ends with its steps' times, so the next fresh run gives the real column.

| Step | Before | After | |
|---|---|---|---|
| Packages, scripts' lints, format, lints, documentation, test build, release build | about 510, in turn | about 330, with the next row | side by side |
| Tests that only compute: protocol's `device` 42, `download` 13, `ledger` 12; the simulator 30; `sql` 9, `flow` 4; `lattice` 8 | 119 | | side by side, longest first, once the tests are built |
| `timed` | 269 | 269 | alone |
| `stories` | 74 | 74 | alone |
| `cli` | 38 | 38 | alone |
| `lab` | 32 | 32 | alone |
| The comparisons | 27 | 27 | alone |
| `sdk` | 20 | 20 | alone |
| `edge` 14, the library's `device` 10, `store` 3, and the rest | 50 | 50 | alone |
| Doc examples | 10 | 10 | alone |
| 132 fault cases, eight at a time | 223 | 223 | alone |

## What was done

- **Two phases.** The first has all that a busy machine cannot fail. The second starts when the last of that has ended and its files are on the disk.
- **Cargo locks its folder,** so lints and documentation build in `target/lints`. That compiles the build scripts and macros a second time. The release build and the planted bugs had their own locks already.
- **A program shares the machine only if it is listed.** A new one runs alone. Listing whole crates without IO was the first idea, and wrong: a unit test of `LIKE` in `flow` asserts a duration.
- **nginx, Redis, PostgreSQL and the fault cases' programs** were installed in the middle of the tests, with every core idle. They are now installed during the builds.

## What was not done

- **One nextest queue** was not tried. It gives each test a process, so the locks by which `timed` and the comparisons take turns would silently stop working, and the order of tests on real processes would change.
- **Disjoint cores in place of those locks.** The second phase alone is 12 minutes, so the aim needs this. Ten tests of `timed` take turns, at about 20 s each; four at a time would save about 150 s.
  They would share one disk, though, and its syncs count against the 5 s that they judge. It needs many runs on a quiet machine first.
- **More fault cases at once, or the longest first.** They sum to 1,634 s, so no order of eight at a time beats 204 s, against 223. Sixteen at a time would save 110 s, and halve each one's cores.

## Two cores, no root, a tmpfs

The test programs that use processes, sockets or disks were run on two cores of a loaded machine, as `nobody`, with a tmpfs on `target/tmp` and `/var/tmp`.
The guess was that two cores would fail many. They failed none: `cli` passed in 289 s, `stories` in 441 s and `edge` in 70 s.
What failed was the lab, which refuses a folder where a sync is free: all of `timed`, both comparisons of servers, and twelve tests of `lab`. Those are now skipped there, by name and with the reason.
Letting them run on a tmpfs was the other option, but they would pass while testing less than their names say. The Kotlin test failed too, because Maven needs a home folder and `nobody` has none.
On a disk, as root, those same tests passed on two cores: `timed` in 598 s, the comparisons in 50 s, and those of `lab` in 86 s. So nothing is skipped for want of cores.

## What was run

The new command was run twice, as root without namespaces and with those two folders on a tmpfs, so without the release build, `timed` or the fault cases. At a load of 100 to 250 its first phase
had not ended after nine minutes, and was stopped with 303 of the simulator's 325 tests passed. Its second phase, run apart at a load of about 100, passed in 262 s; the same programs took 230 s before, on a quieter machine.
Neither says anything about a fresh machine. The whole command has not been run as a user who is not root, nor where a package was missing.
