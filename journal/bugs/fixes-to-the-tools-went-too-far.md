# Four fixes to the operator's tools went too far

**Who found it.** An independent check of those fixes.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `old-file-takes-a-new-disk-back-before-the-restore` | A saved add was lost | A new disk followed an old file out of its restore, and never back | It notes the era in which it left, and returns to that with the present file |
| `repeated-apply-undoes-a-later-revocation` | A revoked grant came back | A repetition took a new number even at one edge of three | At first only if most edges answered, and [now never](undone-file-returns-with-its-edge.md) |
| `status-fails-for-good-once-no-view-reads-the-date` | `status` blamed sound clocks | The charter keeps its last date when voting stops | The date is told and judged only while a standing file uses dates |
| `bad-stamp-is-retried-for-ever-once-a-seal-key-is-lost` | A bad stamp got `catching_up` for ever | The edge waited for a key that no edge had | After eight answers without the key it says `in_doubt`, and goes on asking |

**Wrong guesses.** To follow the file both ways looked enough. But the old file may name seats that the restore undid, and the way back would put the restore's number on them. So a disk follows no earlier file that would change its seats.

**Tests.** The cases above, and `a_plan_is_printed_an_unsafe_file_is_refused_and_a_version_outlives_restarts`.

**Cost.** If a restore is thrown away and seats have changed since its backup, a new disk leaves it only with the backup's file.

**What is left.** A new disk that takes a layout or a SQL file from an old machine, while it runs with the old file, does not return to the restore.
