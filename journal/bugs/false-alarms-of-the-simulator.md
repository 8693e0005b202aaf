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

## Those that are not corrected

Seed 97501417 of `--changes --upgrades` says that edge 0 has caught up with no edge's state. Its only mate had been replaced, and the old machine still ran. Edge 0 had not heard of that. It lost power, kept its disk, and caught up from the old machine.
We logged the readings: it had all that the old machine had when it was replaced. The new machine was itself catching up and had no link to edge 0. It showed no counts, and one edit that it had not called safe.
The check accepts a replaced machine's state only from an edge that has never served. We left it so: an edge that has lost its disk may have forgotten a replacement, and a wider excuse must tell the two apart. The history stops there, so its rest is not judged.

At `99c08da`, seed 97512311 of `--seals --slow-links` wanted a count of 15 and got 14. A carrier had shown a total one above the seal's, which hid one of the six adds that the check makes last.
The edges had found that total lost, and called all six only "saved", as [stop 3](../../docs/promises.md#where-the-promises-stop) says. `count_exactly_at` assumes that there is no such total. That seed now plays another history, but this can recur.
