# Checking slices, policies and the redo log

An independent check, from the documents and public interfaces alone. [Its README](../faults/independent/README.md#slices-and-policies) lists each promise and how it is judged.
The machine's load was 30 to 170 on 32 cores. Seeds were chosen before they were run. A seed does not fix how processes interleave, so one pass does not show a fix.

## Faults in the product

| | What | At `0e682cee` |
|---|---|---|
| 1 | Under a one-way cut, healthy edges refused reads from 4 s on. With edits, and 50 ms on each link, 4 cuts of 4 showed it. With adds alone none did. | From `60c6d62e`, 0 of 4. One read was still refused just after healing, at which `a44aa125` aims. |
| 2 | A write that a new policy forbids is `waiting` for about 12 s, and the sync's error blames a missing SQL file. We first reported "for ever", having waited only 9 s. | A delay only |
| 3 | A slice of a tally was sent whole when one key changed: 903 KB for 20,000 keys, against under 3 KB with a constant in place of the claim. | Said to be fixed; not measured again |
| 4 | An erased slice of a tally stayed in memory. Its token, set again offline, showed it, and it then returned to the disk for good. | The disk is clean from `475e1ae3`, where that token still showed the rows. |
| 5 | An edge that is wiped, and started with an earlier SQL file, takes a write over HTTP that an agreed policy forbids, and it counts. So does a cut-off edge on an old disk. | [Fixed since](bugs/wiped-edge-forgot-the-rules.md) |
| 6 | With a cap of 15 and an agreed count of 10, a phone adds 5 and syncs at an edge that is cut off alone. It is told that it is current, and its slice still lists the ad. | **Open:** the same seed. The cause was not isolated. |

## Every run

A number names the fault that failed the run.

| Run | `6a398bff` | `60c6d62e` | `475e1ae3` | `0e682cee` |
|---|---|---|---|---|
| `plain` 9100, busy | 1 (43 reads) | 1 (one read) | passed | passed |
| `admin` 9101, busy | passed | passed | passed | passed |
| `wide` 9102 | passed | passed | | |
| `starved` 9103 | failed (103 reads) | failed (55) | failed (119) | |
| `phones` 9105 | passed | passed | | passed |
| `plain` 9107, busy, two disks | | passed | | |
| `slices` 9200 | failed (a, b), then 4 | 4 | passed | |
| `slices` 9201 | failed (c), then passed | | | |
| `slices` 9202 | failed (c), then 4 and (d) | | passed | |
| `slices` 9203 and 9204 | passed | | | |
| `slices` 9205 | | 4 | 5 and 6 | 5 and 6 |
| `starving` 9301 (twice) and 9300 | passed | | | |
| `starving` 9302 | passed | | | passed |

`heal` and `crossing` were not run. In the busy histories, kills, power cuts and full disks met a redo log that had been written in the last second. The backups ran under the same load.
The judge of slices caught all 28 planted lies.

`starved` fails `never_refused`, because an edge that falls behind now refuses reads, as the promises say. A rule that allows this for 3 s after that edge's own pause passes all three histories, and still fails fault 1.
It excuses what failed before, so it needs another's check.

The first three runs of `starving` proved little, since the starved edge never gave an old count. With larger writes and a more exact throttle it gave five, and called none current.

## Mistakes in the check

- (a) A comment in the SQL file had a sample tag, and phones are sent that file.
- (b) The judge expected a phone on an old disk to know a later policy. Its write must still never count.
- (c) One game was built with a file that was never applied, so its banned writes waited, as documented. It now has one that is applied.
- (d) The search took the bytes of a phone's own failed write for another slice's.

After the first run, phones were also given spells offline, since only one write had been refused.

## As a new user

Of 36 odd or wrong views and policies, each was rightly taken or refused, though the hints for `current_user` and a bare `auth.uid` do not name `auth.uid()`.
Bad claims and tokens, and a phone's attempts on another slice over HTTP, got clear errors or no rows. `read --claim` with a misspelt name says only that the view is empty.

## Afterwards

Fault 6 was not particular to slices. A keeper sends devices no count that lacks a second copy, and did not weigh such a batch before it said "current". It now does, as a carrier did already. Fault 5 is a known issue.
An independent review accepted the new excuse of `never_refused`. It found the simulator too loose under `--slices` where counts may fall, where `ads` is skipped and while claims change, and under `--days` where it asks the product what is closed. Those are not yet tightened.
