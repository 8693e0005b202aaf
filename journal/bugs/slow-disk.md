# On a slow disk a wiped edge needed 80 to 104 s to catch up

**How it showed.** With 1.7 s for each `fsync`, in `a_wiped_edge_catches_up_on_a_slow_disk_in_70_s`. We logged each sync.

| Cause | Fix |
|---|---|
| SQLite made the empty database with thirteen syncs | It is made under another name with none, and then synced and renamed: two |
| A turn began as soon as the last had committed, just before the answers to that one came. So each round trip took two commits | After a commit of over a second, the edge waits a tenth of that, and at most 0.3 s |
| Each commit synced the witness too | While the edge catches up it is in doubt anyway, so its witness is provisional, as in a device's download |

It is now ready after 43 s, in one run on a busy machine.

**Cost.** Commits that take over a second are up to a tenth further apart. An edge whose machine restarts while it catches up is no longer vouched for, and asks its mates for their ledgers again.

**Wrong guess.** The first two fixes seemed enough. The case then passed with about 3 s to spare.
