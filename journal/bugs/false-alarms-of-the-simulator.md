# The simulator failed sound histories

Wider sweeps met these, mostly in pairs of kinds that had never been played.

| Seed | It said | But | Now |
|---|---|---|---|
| 50000181 of `--changes --upgrades` | An edge sent a phone a SQL file that only it had | A replaced machine that still ran had stored it too. Its disk already counted for writes | It counts for files. `a_replaced_machine_that_still_runs_is_a_second_disk_for_a_sql_file` |
| 50003173 of `--slow-links` | A phone's count had a digit of no safe write | The total included what a carrier had [made up](forked-stamp.md), which is no sum of digits | That was taken off first. [No such difference is added any more](shortfall-counted-twice.md), and the check is as it was |
| 50010093 and 50010202 of `--double-losses --slow-links` | A phone that was told "current" was above the edges | It was in the middle of its next sync, had just heard that its add is in doubt, and was checking its counts | A new doubt ends the earlier "current". The sync that brings it is judged as ever. It has no scripted history |
| 70100081 and 70130551 of `--double-losses --slow-links` | The same | It was in the middle of its next sync, which had folded its adds and not yet brought the counts. It agreed when that sync ended | While a sync is open, the adds that were on their way at the earlier "current" still explain a count |
| 53 of 300 of `--seals --slow-links` | A wiped edge did not recover in 4 s | That step was written for links with no limit, and these carry 10 or 30 KB/s | On slow links it has the 30 s of any agreement. On others it still has 4 s |
| 97000751 of `--changes` | Two retirements never end | The first administrator began from an old charter, and heard only an edge that had been given up and wiped, and knew no more. It was refused for ever, and the second waited for its turn. The real command ends at a refusal | After healing, one that is refused and knows only retired edges starts again from a later charter. Both must still end within the same 90 s. `an_administrator_who_hears_only_an_edge_that_was_given_up_does_not_keep_its_turn_for_ever`. The same story with real processes showed [a real bug](gone-edge-that-knows-nobody.md) |

## Those that were corrected later

Each has a script in `scripts/judges.rs`.

Seed 97501417 of `--changes --upgrades` says that edge 0 has caught up with no edge's state. Its only mate had been replaced, and the old machine still ran. Edge 0 had not heard of that. It lost power, kept its disk, and caught up from the old machine.
We logged the readings: it had all that the old machine had when it was replaced. The new machine was itself catching up and had no link to edge 0. It showed no counts, and one edit that it had not called safe.
The check accepted a replaced machine's state only from an edge that has never served. It now does from one that has lost no disk since the replacement, and so cannot have forgotten it.

At `99c08da`, seed 97512311 of `--seals --slow-links` wanted a count of 15 and got 14. A carrier had shown a total one above the seal's, which hid one of the six adds that the check makes last.
The edges had found that total lost, and called all six only "saved", as [stop 3](../../docs/promises.md#where-the-promises-stop) says. `count_exactly_at` assumed that there is no such total.
The count may now fall short, but only by adds that were not called safe, by no more than a status had reported as lost, and if the disks show that a total of that key may have outlived its writes.

At `de3b896b`, an edge showed an add that was on neither three disks nor its own: seeds 510000066 of `--changes`, 510000240 with `--slow-links`, and 511000013 with `--export`. In each, the cluster had just had one or two edges.
In the first, a cluster of two prepared a stamp, which has its total, and a client committed that at a retired edge. In the third, no message had brought the newcomer any totals.
Such a cluster has only so many disks, and its stamp may be committed at any time, even after those are lost. The judge now allows the adds under such a stamp, and all three then pass to their ends. It still refuses a newcomer any other total without its writes.
