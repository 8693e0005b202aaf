# A phone with a full disk did not hand over its writes

**How it showed.** Of 70,000 impressions, each sync sent the same first 50,000. And with a view that did not fit, the phone never learned that any write was safe.

**Cause.** A sync ended at the first reply that it could not commit, and receipts shared their commit with the download.

**Fix.** After `Full` the sync goes on with uploads alone. What it learns is held in memory, as on an edge with a full disk, and goes into the next commit that finds room. Losing it only repeats an upload.
The parts of an unfinished download could also take all the room, so a write that finds none now drops them.

**Tests.** The cases `full_disk_strands_uploads` and `view_without_room_blocks_writes`; `a_download_that_does_not_fit_gives_way_to_writes`.

**Cost.** The request whose reply did not fit is sent twice. If the phone restarts with its disk still full, its count of safe writes is back where it was.
