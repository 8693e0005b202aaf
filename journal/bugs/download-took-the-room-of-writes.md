# An unfinished download took the room of writes

**Found by** an independent check of returning phones.

**How it showed.** A phone with 2 MB free began a download of 3 MB. Afterwards it saved 0 of 100 impressions, after a new launch too.

**Cause.** A write that finds the disk full drops the download, in a commit, which needs room in SQLite's log. The download had filled the log with pages for which the database's file had no room.
So no checkpoint could finish, and the log never started again. The tests had used `disk_bytes_max`, which refuses a page before the log takes it.

**Fix.** A device's store grows the database's file before each commit (`store/src/room.rs`), so the log can always be folded in. A write that finds the log full is tried again after that.

**Test.** The case `unfinished-download-takes-the-room-of-writes`, on a disk that is really full.

**Cost.** A device writes each new page once more, with no sync, and asks for two sizes at each commit. A write that cannot be saved is tried twice. Edges are unchanged.

**Not taken.** A file of spare room, deleted when a write fails. It would have to be as large as the largest commit, on every phone, all the time.

**Not tried.** A full copy-on-write file system, where even overwriting needs room.
