# A phone with a full disk could not open, sync or write

**Who found it.** Independent checks of returning phones, and of [an earlier fix](download-took-the-room-of-writes.md).

**How it showed.** It learned of no new edge, and stayed at one that was cut off. It could not open if no file could be made. Deleted rows filled its database for good. A folder that an earlier release had filled saved no write.

**Cause.** Uploads on a full disk were a side path of one attempt, outside the choice of edges. Closing deleted SQLite's log. Only growth caused a snapshot. And a checkpoint that could not finish took all the room that was freed.

**Fix.** The rest of such a sync goes through the usual loop, with uploads alone, and any reply can bring news of edges. Closing leaves an empty log. A download that does not fit has the views compacted, and is tried again. An unfinished checkpoint gives its room back, and a commit drops free pages before it gives up.

**Tests.** The cases `phone-on-a-full-disk-learns-no-edges`, `full-phone-stays-at-a-cut-off-edge`, `phone-cannot-open-on-a-disk-with-no-room-for-a-file`, `phone-full-of-dead-rows-never-syncs-again` and `old-folders-download-still-takes-the-room-of-writes`.

**Cost.** A sync on a full disk may take all its patience. Compacting drops the spare values and starts the download again.

**What is left.** Compacting needs room in the log for the live rows, which `disk_bytes_max` leaves and a really full disk may not. A folder that an earlier release closed has no empty log.
