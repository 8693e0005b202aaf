# A flipped bit in the storage version locked the folder, with its unsent writes

**How it showed.** After one flipped bit in bytes 60 to 63 of `driftwood.db`, a phone or an edge refused its folder for good, as "written by a newer version" and "intact".
Two of the 32 flips lower the version instead, from 6 to 4 or 2, and so ran migrations on records that had been migrated. And one flip made a folder of version 7 open as one of version 6.

**Cause.** The version is SQLite's `user_version`. It is in the first page, which has no checksum, and any number is some release's.

**Fix** (`store/src/version.rs`). The header's `application_id` has a copy: `Dw`, the version and its complement. It is written in the same transaction as the version, and no single flip makes one sound copy of another.
A sound copy is believed, and otherwise `user_version` is. The next open writes the damaged one anew. Every later release must write both.

A record among the entries would lie on another sector. But it could be read only through a schema that a later release may change, and scans and salvage would have to step round it.
The header is read without opening the database, and a backup carries it along. A bad sector there takes both numbers, and is mended as before.

**Tests.** `a_flipped_bit_in_the_storage_version_costs_no_write`, `a_flipped_bit_in_the_storage_version_costs_an_edge_nothing`, `a_flipped_bit_in_the_version_or_its_copy_is_mended`
and `a_flipped_bit_does_not_make_a_newer_folder_pass_for_one_of_ours`. Each tries every bit, and each fails if the copy is ignored.

**Cost.** No byte, and no write to a sound folder.

**Folders without a copy.** Versions 2 to 5 wrote none, and we first held that nothing else says which version such a folder has. That was wrong: the records do.
Every later release writes the copy, so a high number without one is damage, and no later release's. `version_by_records` then tries the device's record under each version, the claimed one first.
An edge's migrations differ only between 3 and 4, where it gained a revision, and between 5 and 6, where its lineages changed form. Versions that the records cannot tell apart are migrated alike.
The other option, to salvage the outbox under every version and drop the rest, would have cost an edge its disk and a phone its views.
`a_flipped_bit_in_a_version_without_a_copy_does_not_change_the_migration` tries every bit on the disks of versions 3 to 5, and real folders of versions 2 and 3 are damaged and counted.

**What is left.** Damage to both numbers that spares the header's first 16 bytes still looks like a later release's folder.
