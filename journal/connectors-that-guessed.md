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

## A second pass

| Bug | Chosen | Not chosen |
|---|---|---|
| An exporter beside paused edges waited (the set-up of `export-misses-a-lost-commit` failed in two runs of five). It asked edges in turn, and by reading a paused one costs 8 s, since the handshake counts as a read. Three in a row passed the case's 20 s. | It asks all at once, and takes the first good answer. That also deleted the search for a release that has an export. | A shorter timeout, which fails on slow links. The first guess was the timeout of 3 s to connect, which gave too low a chance. |
| A retired sender took its held rows along (`retired-sender-takes-its-held-rows-along`) | A former sender goes on settling held rows by the same rule, keeps its queue for them, and has not handed over until then. | To offer held rows to other senders. Queues would no longer merge by one rule, and `c662031f` would post them early. |
| 37: most clocks jump (`clocks-that-jump-close-today`) | The date rises by one day, or as far as one edge's clock has come a day at a time, or to a date that an operator has typed. The majority is still needed, so a slip in that date closes nothing. It is one date in memory. | An operator for every rise of two days, which a pair with one edge away for a weekend would need too. A limit on the rate, which only delays the loss. To have `cluster up` confirm at each start, which trusts one clock again. |
| 36: a write to a closed day was discarded in silence | It is counted as `expired`, in the reply and in the device's status. A device counts an update when it is written, or when it hears the date that closes it while it is not safe. That may include one that an edge counted just before, which is gone too. | A refusal, or a sync that is not `safe`. Every return after three days would then need `discard`, and one write may have open and closed keys. |
| 44: wide rows showed in parts (`follower-shows-half-a-transaction-of-wide-rows`) | A request to `prepare` names a table's columns once. A flag then takes 6 bytes, and a gap 3 or 4, so 2 MB of PostgreSQL's rows stay under 15 MB for any pattern of nulls. Only rows with over 1 KB of names use it, so most followers still work with edges of `c662031f`. | Positions by the SQL file's order, which a new file may change. Lists with `null` for gaps: 25 MB at 1,000 columns. Compression, which leaves 150 MB to parse. Staged writes. |

Tests that let days pass in one step now confirm the date first, so that they still test the majority's rule alone. The test of 36 asked for a sync that is not safe, and now asks for the count.

## A third pass at dates

An independent check found that the cure of 37 left two holes, and that 38 is not forced. Any number of one-day steps passed, even seconds apart, and the first date was believed outright.

- **A clock is held against the system's uptime,** which goes on in sleep. That replaced the rule of a day at a time. The process's own monotonic clock was the other option, but a laptop would then need an operator each morning.
- **The first date is held against `founded` in `cluster.toml`,** or the date of the machine that runs `apply`. Certificates are no evidence, since they begin in 1970.
- **A date in a peer's charter needs the edge's own clock, or a second peer.** Its own clock alone would cut off every edge with a slow one. Forged votes move nothing, since the counting edge needs its own measure. `a_stolen_edge_closes_no_day` was an expected failure.

Forced, by that check: time that passes while no edge runs.

## A restart under stepped clocks

One edge that restarted believed its clock up to the next day, though the others had seen the step, and it counted their votes. A vote now says whether its edge has seen a step, and the edge stores that.
Such a vote counts only at an edge with an operator's word. So a day closes early only if most edges were restarted between the step and their clocks' midnight.

| Not chosen | Why |
|---|---|
| Vote only for measured dates | A pair with one edge away for a weekend would need an operator, and so would each edge where `apply` confirms at one. |
| Keep the step in memory | To restart every edge, which is what an operator does about a wrong date, would close the day. |
| One edge's step overrules those that have just started | One wrong clock would then hold up a new cluster's first midnight. |

The cost: while most clocks are ahead, the one right clock no longer closes a day at midnight.
