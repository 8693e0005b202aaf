# Damage in the database's log dropped later commits without a word

**How it showed.** One flipped bit in `driftwood.db-wal`. A phone opened with 11 of its 50 writes and called its sync safe. A lone edge showed 61 of 100 safe adds.

**Cause.** SQLite takes the first bad frame for the end of the log, which is right only for a commit that a crash has torn. Our checks ran after that.

**Fix.** The store reads the log first (`store/src/log.rs`). A frame is written only after the commit before it is synced. So a bad frame is damage if its commit, or a later one, is
followed by a sound frame. In the last commit it is damage if the witness holds that commit's id. An edge then refuses to start. A device reports it once, cuts the
log, and goes on with the writes before the damage.

**Tests.** The cases `damaged_log_drops_writes_silently` and `a_flipped_bit_in_the_log_is_not_passed_over`; in the store, a bit flipped all over a log, and
`a_commit_that_a_power_cut_has_torn_is_not_taken_for_damage`.

**Cost.** One more pass over the log at open. The commits behind the damage are still lost.

**Not taken.** Mending the checksums would often save them, since a later frame has the same page. But if the damage is in a frame's page number, an older version of
the page would stand, and no checksum of ours could tell. The manifest's sum has since made that safe, and [a device now does it](what-a-phone-keeps.md).
