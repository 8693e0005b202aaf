# An old page, or a redo log without its end, was served as whole

**Who found it.** An independent check of storage and memory, and a second that followed its leads.

**How it showed.** One page of a lone edge's database went back to an earlier version, and the edge showed 147 of 150 safe adds as current. A phone handed over 300 of 390 writes, and called that safe. A lone edge that rebooted with its redo log cut short, empty or missing showed 40 or 7 of 100 safe rows.

**Cause.** Each entry and each record was checked alone. Nothing said what the folder should have as a whole. The documents listed these as looking "like a disk that was never written further", which they do not.

**Fix.**

- Each commit of the database writes a *manifest* beside its head, with the sum of all entries' checksums (`store/src/manifest.rs`). The check at open reads every entry already, and compares. Backups are checked in the same way.
- The manifest says whether a redo log belongs to the folder. That is committed after the file is synced, and before its first record. The file now grows before a record needs the room, and ends in a mark, so no crash leaves one without that. A folder whose log lacks it is an old disk: the edge catches up, and a lone one refuses reads.
- A phone's salvage took any record that fitted its checksum. It now takes the spare or a stray if that has more writes, and reports that writes may be lost. A database that is sound, but behind its spare, is salvaged too.

The manifest is a new entry that names its head, so storage is still version 10. `2c0f1acd` ignores it, and one that it has left behind is ignored in turn.

**Tests.** The cases `old-database-page-is-served-as-whole`, `old-page-on-a-phone-loses-writes-in-silence`, `redo-log-cut-short-is-served-as-whole` and `missing-redo-log-is-served-as-whole`; `store/tests/store/old_parts.rs`. `damage_to_the_commit_under_the_log_is_reported_though_the_witness_is_gone` aims one frame earlier, since the log's last frame is now the declaration.

**Cost.** Each put or delete in the database first reads the entry that it replaces. An edge that turns busy makes one more commit, and one more `fsync` for each 256 KB by which its log grows. A start hashes each value twice.

**Wrong guesses,** all found by an independent check of the fix. That a log's length shows its end: a lost extent reads as zeros (`redo-log-with-a-zeroed-end-is-served-as-whole`). That the sum catches every old page: a small phone has everything in one (`old-page-on-a-small-phone-loses-writes-in-silence`). And a snapshot of a folder with no manifest yet was given one with a sum of 0, so the first backup after an upgrade failed.

**Not taken.** A longer head: `2c0f1acd` would have read none, and passed over its redo log. To refuse a start on a cut log: an edge with mates mends itself, and needs no operator.
