# One refused row, or a full disk, stopped the export

**Found by** an independent check of the clients and connectors.

**How it showed.** One phone counted a day that had no partition, or a name outside the database's encoding. Every exporter ended, and nothing more was billed. An edge whose spool had filled its disk refused the exporter.

**Cause.** One refused row failed the round, and stayed at the head of the spool. An edge in an outage refused every request that may write.

**Fix.** A failed statement is halved under a savepoint until the rows are found. They go to `driftwood_export_refused` in the same transaction, are reported and tried again, and fail `--once`. To refuse such tables at the start would have left constraints and triggers. An edge in an outage is drained, and holds the trimming in memory until its disk takes a commit.

**Tests.** `export-stopped-by-a-day-without-a-partition`, `export-stopped-for-good-by-a-phones-key`, `full-spool-is-never-exported`, `a_refused_row_holds_up_no_other_and_counts_once_when_the_table_takes_it`.

**Cost.** Two more round trips for each tally of a round, and some for each refused row. `driftwood status` does not know of such rows, and an earlier exporter leaves them where they are.
