# One bad sector could take both copies of a phone's record

**How it showed.** The folder never opened again, and its unsent writes were never sent. Other damage to the same page took a subscription without a word.

**Cause.** Both copies were in one database, and a small one keeps all its entries on one page of 4 KB.

**Fix.** After each commit the record and the list of subscriptions are also written to `driftwood.spare`, with a checksum. It is synced only when the device has taken a new writer or changed its subscriptions.

- Only a salvage reads it, and takes its record only if neither copy in the database is sound. So it cannot set a healthy folder back.
- It may be older than the database, after a power cut, or newer, after a backup. Salvage closes every stream, so no stamp is used twice in either case, and the game is told once that writes may be lost.
- An old record used to drop the writes made after it. Salvage now finds the end of the open stream from the outbox's own pages. That is why the spare needs no `fsync` for each write.

**Tests.** `damage_to_every_copy_of_the_record_in_the_database_costs_no_write`, `no_bad_sector_locks_the_folder_or_takes_a_subscription_or_a_write_in_silence`,
`a_spare_record_of_any_age_doubles_nothing_and_loses_nothing_new` and `a_damaged_spare_is_not_believed_and_is_written_anew`.

**Cost.** One write of about 100 bytes after each commit. If it fails, as on a full disk, the commit stands and the next one tries again.

**What stays.** Writes that lay on the bad sector are lost, and are reported as in doubt. If both files are damaged the folder still locks, since nothing then names its writers' ledgers.
