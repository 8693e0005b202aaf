# The export did not notice a lost commit, and did not always wait for a standby

**Found by** an independent check of the connectors.

**How it showed.** A database failed over to a replica that lacked 100 impressions. The next page came from edges that had been paused. The exporter ran on, and `--once` succeeded with 1 in place of 101.
And with `synchronous_commit = local`, counts were lost despite a synchronous standby.

**Cause.** Commits were only counted, so the next one took the lost one's number. An edge also stored any higher number that it was told, before anybody had checked its own. And the exporter overrode only `off`.

**Fix.** Each exporter numbers its commits in a series with a random start and a step of 2^28, and the destination has a row for each series. Every round checks the commit that each edge names, and the exporter's own last one.
An edge changes its number only for a receipt that covers all that it has dropped. Every setting but `remote_apply` is raised to `on`.

| Option | Why not |
|---|---|
| A random id beside the count | Needs a new field, which edges of `2c0f1acd` drop. |
| A row for each commit, or for each leap between numbers | With a spare, about a row a second for good. To prune them would blind the check to an edge that was long away. |
| Check only the exporter's own last commit | A spare or a restarted exporter has none. |

Numbers still rise, so no message changed, and either side may be of `2c0f1acd`. What such an exporter has counted is recorded as a series with a step of 1.

**Wrong guess:** that unique numbers were enough. A new exporter's first request, or a spare's late receipt, would have overwritten the lost number at the edge.

**Tests.** The cases `export-misses-a-lost-commit` and `export-loses-counts-despite-a-synchronous-standby`, `a_lost_commit_is_noticed_though_later_commits_from_other_edges_have_followed_it`, and `an_edge_names_a_commit_that_has_all_that_it_has_dropped`.

**Cost.** One small table, and four more statements in a round. A lost commit passes for a kept one by a chance of 2^-28 for each series that spans it.

**An independent check of the fix** showed that a spare under another role lacks a grant on the new table (`spare-exporter-is-denied-the-new-table`). A new table now gets the grants of `driftwood_export`.
