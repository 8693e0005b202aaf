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

**What is left.** A folder of versions 2 to 5 gains its copy with the first write, which commits the migration. Until then nothing says which version a damaged number was: 7 is one bit from both 3 and 5.
A wrong guess would run the wrong migrations. See `known_issue_a_flipped_bit_in_the_version_locks_a_folder_that_is_not_yet_migrated`.
Damage to both numbers that spares the header's first 16 bytes still looks like a later release's folder.
