# Connectors that lost data in silence

Two reviews of `c662031f` listed what the exporter, the follower, webhooks and closing days still got wrong. Most had one cause: a step that cannot be undone was taken on a guess.
Each case named here failed on `c662031f` before its fix. No figure of speed was taken.

## The exporter

| Bug | Chosen | Not chosen |
|---|---|---|
| It committed to a removed folder (`export-counts-into-a-file-that-was-deleted`) | The store's `InPlace`, before and after each commit. Webhooks' queues use it too, and open a new queue. | To open the file for each round. The last close takes an exclusive lock, so a report with no busy timeout would fail once a second. |
| A stop left all rows in the log (`stopped-export-leaves-its-rows-outside-export-sqlite`) | A checkpoint at each end but a kill. Closing is not enough: it does none while a report has the file open. | A checkpoint after each commit. A kill would then often tear the one file, and a torn copy is worse than an old one, which is refused. |
| Process 1 ignored SIGTERM (`connectors-ignore-sigterm-in-a-container`) | One module for signals. Every command gets its handler if it is process 1, and otherwise ends as before. | An init in the image covers only our image. `ctrlc` also takes SIGHUP, which would end an exporter under `nohup`. |
| A trigger's own code stopped it (`export-stopped-for-good-by-a-triggers-own-code`) | Any error is a row's, unless it passes, or also comes with no rows. What `RAISE` says is always a row's, even 40001. | A longer list of classes. Row security and a missing grant share 42501, so no list parts them. |
| An index had the table's name (`export-stopped-by-its-own-indexs-name`) | The suffix that clashing tallies already get | A refusal by `apply`, which cannot know the user's own indexes and types |

## The follower

| Bug | Chosen | Not chosen |
|---|---|---|
| A generated column froze on 18 (`follower-freezes-a-generated-column-after-an-upgrade`) | `attnames` is ignored for such columns. One is followed if the cluster has it, and no list leaves it out. | To require each in the application, as on 15. That would stop followers that work on 18. |
| A later table beside an export was skipped (`follower-skips-a-later-table-beside-an-export`) | The cluster's schema is read again each second. That also serves generated columns. | To skip only the tables that `driftwood_export` names. The follower's role may not read that. |
| A table swapped for a stranger was called current (`follower-calls-a-table-swapped-for-a-stranger-current`) | Any table is a successor unless a session has seen the name vacant. | To take every later table for one. That is the bug of `follower-never-current-after-a-name-is-used-again`. |
| A cut-off spare applied `--reset` (`cut-off-spare-with-reset-forgets-a-first-copy`) | Each new write notes its time, in the statement that logs it. `--reset` forgets nothing if one came after its start. | A command of its own, which breaks the documented recipe |
| `LOCK` needed the whole table (`follower-needs-the-columns-that-are-not-published`) | A query takes the lock. It does so after the snapshot, so the session ends if the table's files changed in between. No test hits that window. | |

`transaction_timeout` is cleared wherever it exists. The replication connection gives each address its own timeout. Both kinds of connection try again without TLS only after SQLSTATE 28000, so a bad certificate is still final. `sslnegotiation=direct` now skips the request and offers ALPN.

## Webhooks

- **Early and missed rows** (`fast-clock-in-a-pair-posts-a-webhook-days-early`, `sender-that-restarts-at-midnight-misses-a-row`). Rows that are shown under a date which is not agreed go to a table of their own, which no other sender sees. So queues merge as before. They become events when the date is agreed, and are dropped if the clock goes back, or is outvoted by two days.
  [An earlier fix](bugs/webhooks-stopped-at-midnight-without-a-majority.md) chose early events over lost ones. With the rows on disk neither is needed. **The cost is delay:** without a majority after midnight, a dated view posts nothing, and says that it is blocked. To post after some wait would be the same bug, later.
- **The only copy** (`status-vouches-for-a-webhook-events-only-copy`). A status reads the queue, and waits up to 0.7 s for receipts that are under way. Without that wait, steady events would always have some copy missing.
- **A full queue** (`full-webhook-queue-leaves-no-trace-of-its-gap`). A disk is finite, so the rows are still missed. The queue keeps the first and last time of that, and `status` says so. An event for the gap would tell the receiver itself, but one that refuses unknown types would then fail for good.

## Open

None of these was tried.

- **A stolen edge closes days.** The date is part of the era, so an edge that refuses one is cut off. "Its own clock, or two peers" needs each peer's word at first hand, since votes are relayed unsigned. And the same edge can still forge a layout.
- **Most clocks jump.** To wait for an operator needs a command, and an endorsement in the charter. A cluster that was off for a weekend would need it too.
- **A write to a closed day is called safe** under `export = 'never'`. A phone knows the agreed date, but not whether its write was counted before the day closed, and one write may have open and closed keys. It needs a fate of its own in receipts and in every SDK.
- **A transaction of over 15 MB as JSON shows in parts.** It needs staged writes, or a form of write that names each column once.
