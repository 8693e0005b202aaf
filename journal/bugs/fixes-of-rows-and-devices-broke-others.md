# Fixes to rows and devices broke what had worked

An independent check of [lines](../rule-for-rows.md#lines), [expired writes](expired-writes-were-only-counted.md) and [the salvage](damage-locked-a-phone.md) found these before any was released. Each is a case in `faults/cases/`. No cost was timed.

| Case | Cause | Fix |
|---|---|---|
| `resent-insert-erases-a-row-that-an-earlier-edge-has-updated`, `overruled-delete-erases-a-row-at-upgraded-edges-only` | A line belongs to a birth, but the decoder took one only beside the origin `After`. Version 11 drops the origin, so an edge stored a row that it could not read. | Any part that has come may have a line. The models read back each state and write, also as old and new edges hand them on, which they had not played. |
| `first-insert-over-a-row-of-cd8b256e-loses-in-silence`, and `-later-in-silence` | The winner's line had no root, and a first insert has no line. | A first insert is in no line that began before it. Where that does not decide, a row with an old root is treated as an old row. |
| `regained-view-keeps-the-definition-from-before` | An open followed the cluster's file only if the present token still held it back. | It follows whenever the held file is another. |
| `full-phone-never-syncs-once-its-writes-have-expired` | The records of expired writes had to fit in the commit that stores the date. | A sync that has found the disk full keeps 64, and [counts the rest](../../docs/known-issues.md#a-full-phone-lists-only-some-of-its-expired-writes). To keep all, the outbox would have to hold on to folded pages. |
| `discarded-write-counts-after-damage`, and `second-` | Only the database knew of a discard. | The copy of the outbox names the discarded writes, and is written anew when the set of writes that are never to be sent grows. |
| `apply-excuses-an-earlier-step-of-the-clocks` | `apply` confirms today's date, and any confirmation vouched for the hour too. | Only a date that measured time has not reached excuses a step. So a clock that was rightly put forward closes days late, until an operator confirms the date that is overdue. |

The judge of `faults/independent/rows` also excused a false "overruled" behind two saves that descend from the insert. It now follows the whole line.
