# Damage to a phone's record, or to the head of its database, locked its folder

**How it showed.** After one flipped bit the folder never opened again, and its intact writes were never sent.

**Cause.** Only the record names the writers and their ledgers, and it had one copy. And salvage read through SQLite, which reads nothing if its first page or the root of the tree is damaged.

**Fix.**
- The record is stored twice in each commit, under keys that sort far apart.
- The first page is the same in every database of ours, but for a few counters. A damaged one is written anew, if the file is a device's. Each open now checks the schema's text and that the file takes writes.
- What the tree no longer leads to is searched for in the file, by its checksum. A record that is found so may be old, so the game is told once that writes may be lost.

No stamp is used twice, whichever copy is taken: salvage closes every stream, as a restore from a backup does.

**Tests.** `damage_to_the_devices_record_costs_no_write_and_uses_no_stamp_twice`, and the two named `damage_to_the_head_of_the_database_…`.

**Cost.** A commit writes up to one more page of 4 KB, and no more `fsync`s. A folder from an earlier release has one copy until its next write or sync.

**What was left.** While all small entries fit one page, the copies may share a sector. That locked 5 of 320 random histories with several damages each, and was [fixed later](one-sector-took-both-records.md).

**Wrong guess.** That `BEGIN IMMEDIATE` fails on a database whose header forbids writes. SQLite quietly begins a read.
