# A table of large rows could not be watched, and a stream's feed was never dropped

**How it showed.** `driftwood watch` of 500 rows of 420 KB printed `reset` for ever. The feed was found by reading: each relation that had ever been streamed kept up to 8 MB of changes until the edge restarted.

**Cause.** An event held 500 rows whatever they weighed, and the client took a line of over 256 MiB for a broken connection.

**Fix.** An event ends at 2 MB. A line that is still too long is an error. A feed goes five minutes after its last stream.

**Tests.** The case `a_table_of_large_rows_can_be_watched`, and `a_feed_is_kept_while_a_stream_waits_and_dropped_some_time_after`.

**Cost.** A client that resumes after five minutes gets a snapshot, unless another has streamed meanwhile.
