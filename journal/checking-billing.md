# Checking billing, following, webhooks and days

An independent check, from the manual and the public interfaces alone. It read none of the runtime's source, and none of this journal.
No run lost, doubled or tore a count, brought back a row, or lost an event. Trying the features as a new user would found [seven faults](#faults).

The builds were A `6a398bff`, B `60c6d62e`, C `475e1ae3`, D `0e682cee`, E `1c39c361` and F `93a3e5ee`. Days close from B on. PostgreSQL was version 15.
The machine had 32 cores and a load average of 28 to 135, so the times are no benchmark. The scripts were throwaway Python, and are not kept.

## The promises, and how each was judged

| Promise | Judged by |
|---|---|
| The export counts each write once, late ones for closed days too, and drops nothing while it is away | Four tables in PostgreSQL equal the clients' own record, key by key: two counters, a `PN_COUNTER` and a `MAXIMUM` |
| It exports each write whole | Each write adds one amount to three tallies. Twice a second, their sums in one snapshot are equal, and never fall. |
| A wiped, restored or new keeper copies the spool first | The next disk goes as soon as `status` calls every ledger whole |
| `follow` loses nothing, brings no old row back even briefly, and shows a transaction whole | Each transaction raises a version, and stores a digest of the table. Every edge is read up to eight times a second. Each read has the digest of its version, no disk's version falls, and all end on the last. |
| A webhook posts each row at least once, signed, under one id | The events that were answered 200 are exactly the caps that the clients' record passes. Ids and bodies are one to one. `standardwebhooks` gives the same signatures. |
| So it does a row that has left | A second view's rows come and go. Each that a read saw at a sender was posted. |
| A closed day reads as closed, never as zero, and stays closed. Open days are exact. | Reads of the last four days at every edge never fall, never pass what was sent, and never follow a 410. No open day gives 410. In the end each edge has exactly the open days. |
| No minority of clocks closes a day; `CURRENT_DATE` is the reader's; local tallies stay local; the types agree with PostgreSQL; memory is flat | [Directed runs](#as-a-new-user) |

## Runs with faults

Each edge, two exporters, two followers, PostgreSQL, the receiver and three devices on the Python SDK were processes of their own. Three HTTP writers committed stamps at random edges until they were safe, and one in ten again.
That made about 900 updates a second, on keys with a Pareto distribution. PostgreSQL took about 12 transactions a second: inserts, updates, deletes, changes of keys and truncations, beside large unchanged values.
Independent seeded schedules sent SIGKILL and SIGSTOP to all but the devices. Followers were paused for longer than `--takeover`. The receiver refused 3% of posts. From B on, libfaketime moved the edges' clocks a day on every 16 s.

| Build | Run, seed | Edges | Disks lost | Kills of the exporter | Updates | Catalog reads | Events | Result |
|---|---|---|---|---|---|---|---|---|
| A | Mixed, 1 | 3 | 4 | 62 | 89,540 | 4,551 | 1,055 | **Failed** (a, b) |
| A | Exporter away, 2 | 3 | 7 | | 70,815 | 4,027 | 962 | **Failed** (a) |
| A | Exporter away, grow, and retire the first three, 3 | 3 to 6 | | | | | | **Stopped** (a, c) |
| A | Mixed, 1 | 3 | 4 | 62 | 86,905 | 2,188 | 1,032 | Passed |
| A | Grow and retire, 3 | 3 to 6 | | | 26,420 | 905 | 607 | Passed |
| A | Two disks at once, 4 | 3 | 6 | 33 | 67,785 | 1,616 | 959 | Passed |
| A | `replace-after 5s`, 5 | 6 | | 38 | 68,520 | 3,768 | 993 | Passed |
| B | Mixed, 6 | 3 | | 56 | 103,750 | 2,117 | 1,104 | Passed |
| B | Exporter away, 2 | 3 | 7 | | 67,975 | 1,603 | 951 | Passed |
| B | Disks put back by 12 s, 8 | 3 | 3 | 40 | 76,140 | 1,797 | 981 | Passed |
| C | Two disks at once, 4 | 6 | 6 | 33 | 62,790 | 3,493 | 930 | Passed |
| C | Mixed, 1 | 3 | 4 | 62 | 101,890 | 2,246 | 1,094 | Passed |
| D | Exporter away, 2 | 3 | 6 | | 88,480 | 1,660 | 1,020 | Passed |
| D | Grow and retire, 3 | 3 to 6 | | | 36,780 | 909 | 724 | Passed |
| D | Mixed, 1 | 3 | 4 | 62 | 128,875 | 2,383 | 1,150 | Passed |
| F | Mixed, 1 | 3 | 4 | 62 | 135,250 | 2,410 | 1,178 | Passed |

- (a) The check's own mistake: its writer stored no digests, so every read of the catalog was called wrong. Billing and events were exact in both runs that ended. The missing statement was added, and the same seeds were run again with the same judge and limits. Nobody else has checked that change, or (c).
- (b) The check's receiver ended once with no output. The cause was not found, and it did not recur.
- (c) The check started the exporter on a profile that named only retired edges. It now mints a new profile first. The followers, which kept running, found the new edges themselves.

## As a new user

| Build | Tried | Result |
|---|---|---|
| A, D | 77 expressions on 300 random rows of the new types, against PostgreSQL; CSV there and back; 24 odd or bad values | All 23,100 agree, except that `DATE + INTERVAL` has a zone here, as documented. Refusals are clear. |
| A, C | `follow`: 23 cases of DDL, partitions, row filters, odd keys and large values; unusual `DateStyle` and zone; row security; bad URLs | Faults 5 and 6. All else is followed or clearly refused. |
| A, C | The export to PostgreSQL, and on A to a folder: extreme keys, NUL, each kind of tally, a second destination, one that lost commits; bad webhooks | Faults 1 and 2 |
| A, C | Reserved names, starts with no edge, a new column, ten refused events | Faults 2 to 4. The worst of 20 idle delays was 93 ms to the last edge, and 0.97 s to billing. |
| A, B twice, D | Midnight offline, UTC offsets, a phone's clock set back and ahead, one edge five days ahead, late writes, local tallies | As documented. The first run on B failed at its last step, since the check had not moved the exporter's clock with the edges'. |
| B | 18 bad SQL files | All refused at their line |
| B | 12 days of 200,000 new exported keys and 40,000 partitioned ones | Anonymous memory was 41 to 43 MB on day 4, and 39 to 49 MB on day 12. All 2,880,000 rows arrived, with the right count. |
| C | Every step of `examples/targeted-ads`, then a backup, more writes and `restore --all` | Fault 7. Billing stayed exact, `--reset` deleted the restored row, and the event kept its id. |
| D | New events behind 0, 1, 10 and 40 refused ones | At most 4.8 s. |
| E | The same, after killing every edge | **Failed:** the first new row was never posted, and the second within 11.9 s. The check had sent the first on a connection to a killed edge, and ignored the error. That mistake also failed the runs with ten refused events on A and C, and led to a false report that fault 1 remained. |
| F, twice | The same, checking each write's reply | The first run **failed** at its second write, sent on a connection that had idled past the edge's 30 s. With a new connection for each write, all 8 events came, within 9.4 s. |

## Faults

| | Found | Now |
|---|---|---|
| 1 | Events that the receiver refused held up new ones. Behind 40, none was tried in 70 s. | Fixed in C |
| 2 | An exported tally with a column `xmin`, or named `pg_stats`, was accepted, and stopped the whole export for good, since it cannot be dropped. | Refused in C. A column `driftwood_row` did the same, and is refused in F. |
| 3 | An exporter that started while no edge answered ended. | Fixed in C |
| 4 | A restart resets the age of what waits for the exporter. | A known issue |
| 5 | An unlogged partition was copied and never followed, so a deleted row stayed. | Refused in C |
| 6 | `follow` names no table or key for a value of 20 MB, and no key for one of over 512 bytes. | The manual now says so. |
| 7 | `driftwood device … add` says that a write to a local tally "changed nothing", though it was saved. | Fixed in F |

One sender whose clock was days ahead posted a row of a view of `CURRENT_DATE` early, and it was not posted again on its day. The manual now says so.

## Not checked

Network partitions, power cuts, full disks, killed devices, PostgreSQL's failover and TLS, webhooks over HTTPS, full queues, sealed ledgers, the other SDKs, a whole year, and the targets for throughput.
