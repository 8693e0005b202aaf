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

## A witness in memory was synced in every commit

**How it showed.** Once tables came in pages, the case missed its 70 s in most runs. We logged each sync again. With the edge's folders on a disk, five runs took 49 to 54 s.
With them on a tmpfs, where `faults/run` puts them, five of six runs failed, and 16 of their 40 syncs were of the witness.

**Cause.** Only a masked witness counted as provisional, and one in memory is never masked. So the third fix above did nothing there.
A real tmpfs syncs at once, but the case delays every `fsync` of the process. So users with a slow disk never met this part.

**Fix.** A witness in memory is provisional without a mask. The test is `a_sync_is_skipped_only_between_two_provisional_witnesses`.
We did not drop its syncs altogether, since the cases that make one fail would then test nothing.

**Wrong guess.** That the next page had to be sent before the last was committed. These tables have about two pages.

**Cost.** None.
