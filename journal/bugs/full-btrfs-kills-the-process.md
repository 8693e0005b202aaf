# A full btrfs killed games and edges, and an edge that started on a full disk gave no backups

**How it showed.** SIGBUS at the first write after the disk had filled. And `driftwood backup` failed with "database is locked" until the edge was restarted.

**Cause.** SQLite maps the index of its log from a file. On a copy-on-write disk, a write to a mapped page needs room. If that file could not be made, the store fell back to
exclusive locking, which also shut out the connection that takes snapshots.

**Fix.** The store uses SQLite's `unix-excl` layer. It keeps the index in memory, shared by the connections of one process. There is no mapped file, and no fallback.

**Tests.** The cases `full_btrfs_kills_the_game`, `full_btrfs_kills_an_edge` and `an_edge_that_started_on_a_full_disk_gives_backups_once_it_has_room`.
`full_btrfs_locks_the_folder` passed before too.

**Cost.** No other process can open a running replica's database, `sqlite3` included. The lab's measure of disk use reads it without locks.
