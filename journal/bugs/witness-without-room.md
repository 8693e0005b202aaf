# A witness without room emptied a phone, doubled a write, or locked the folder

**How it showed.** One fsync of the witness failed with `ENOSPC`. During an open, the device came up empty, and its next write replaced 100 saved
impressions. During a write, the game was told `DiskFull` of a write that was counted. And if the system had purged the witness's folder, a full
disk kept the device from opening at all.

**Cause.** The store made every read find nothing while the witness was behind the disk. The device took the `Full` that followed for a failed write,
which it may ignore at open, and kept what it had read. A commit also reported the witness's failure after the database had taken the write.

**Fix.** A witness that is behind no longer spoils reads. It only fails `Store::commit`, which must succeed before anything leaves a replica. A device
writes with `Store::save`, which succeeds once the write is on disk, and commits before each request. It opens with its writes held in memory, so a failed
read cannot pass for a failed write. A witness that there is no room to make is like a lost one, and is made at the first commit that can.

Looking for the same mistake found another. If the fsync of SQLite's own log failed, the write was reported as failed but stayed whole in the log, and
counted if the game was killed just then. The store now empties the log after such a failure, if the disk lets it.

**Tests.** The cases `no_room_for_the_witness_erases_saved_writes`, `disk_full_write_is_counted`, `full_disk_and_purged_cache_lock_the_folder` and
`failed_log_sync_is_counted`; `no_commit_succeeds_while_the_witness_cannot_follow_the_disk`.

**Cost.** None on a healthy disk.
