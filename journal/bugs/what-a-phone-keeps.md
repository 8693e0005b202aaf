# What a phone keeps through lost files, copies, damage and roll-backs

Each of these lost a saved write at `c662031f`, or let part of one count.

## Files that are taken from under a store

**How it showed.** An application read `driftwood.db` with the platform's SQLite, which deleted the log on closing. The phone went on committing to the deleted file. After a kill, 0 of 11 saved writes counted.

**Fix.** Before and after each commit that writes, the store checks that its names still lead to the files that it has open (`store/in_place.rs`). A phone that has lost only its log closes the store, which folds the log in, and opens it again.
A lost redo log is taken over by the database. Otherwise writes fail until the application opens the folder again. To open whatever is there by itself would give old write ids to new writes, and bring back a folder that a sign-out has removed.

On Linux and Android a lock on the open file also keeps other SQLites out. It is on SQLite's "pending" byte, which every reader needs and `unix-excl` never takes. A lock on the whole file would have kept out our own.

**Left.** A file that is overwritten in place is damage, and is reported at the next start. To notice it at once would take the files' times, which our own checkpoints change too.

**A forked worker kept the folder locked** after its parent was killed. A handler for `fork` now puts `/dev/null` under the child's descriptors. POSIX locks are not inherited, but any read of the file in the process ends them.

**Tests.** `apps-own-sqlite-takes-the-log-from-under-a-phone`, `killed-apps-worker-keeps-its-folder-locked`, `first-open-fails-under-an-unlistable-folder`, and `store/tests/store/in_place.rs`.

## Writes that were refused for good, by the wrong file or role

An edge refuses for good what the write's own token and game forbid. The phone named its *present* game's file, so after a roll-back a later build's waiting writes were refused. It now stores the game's file with each saved token.

A token that names no role has its issuer's only one. After `auth add` had replaced that, such a token was judged in the new role. The phone now says which role it saved under, and an edge that gives the token another lets the writes wait.
A game of `c662031f` does not say, so its writes are not refused for good while its issuer lacks a former default role. To count them in the former role was rejected: taking a role from an issuer must end what its keys can write.

**Tests.** `rolled-back-game-has-its-waiting-writes-refused` and `issuers-replaced-role-has-saved-writes-refused`.

## A copy that has the witness

| Option | Verdict |
|---|---|
| A fresh writer at each launch | A mark for each launch on three keepers, for good. |
| The witness's inode number | Not stable on FAT or FUSE, and the same after `cp` over the old files. |
| Masking the witness | It would no longer prove damage to a copied log. |
| When the folder's `lock` last changed, and when the witness was made, noted in the database | Taken. No copy keeps either, and no launch changes them. |

A `chmod` or `chown` of the lock costs one mark. A snapshot of a whole disk or machine keeps both times.

**Tests.** `phone-cloned-with-its-witness-loses-a-write` and `a_folder_that_is_put_back_with_its_witness_loses_nothing_new`.

## Damage that took sound writes

**The log.** Its sound frames behind the damage now go into the database. Most pages are written again by the next commit, so as a rule the result is whole, and the witness says so. If an old page stands, the manifest's sum shows it, and a salvage follows.
That also has the entries from before the mending and those in the damaged frames, so it is never worse than the cut that it replaces.

**Test.** `damage_to_the_log_costs_at_most_the_last_writes_and_says_so`.

**A page of 64 updates is still open.**

| Option | Verdict |
|---|---|
| Store each page twice | Built, and taken out again by the commit "Store a phone's outbox once". It doubled the outbox: 50,000 adds no longer fitted beside a download under the same `disk_bytes_max`, and 200 adds outgrew three pages of the database, so that a truncation cost 100 where it had cost none. |
| A checksum for each write | Not built. It helps only against damage within a sector, and a page is about one sector. The writes behind the damage also need their place's hash, which the lost write is part of. So each write would grow from about 7 bytes to 19. |
| Copies in a file of their own, unsynced, as the spare is | Not built. It keeps the database's size and its one fsync, and looks best. The file must be emptied as writes fold, and as days close. |

## What is forced

An independent check judged three claims. A row that is joined with an unlisted one is a stop. A view that follows a clock back is one only across a reboot: within a boot, the edge's time and the boot clock would tell, and that is not built.
A clone of a whole machine is not forced, since each write could have a random name. That would be an entry for each write for good, so it is listed as a choice.
