# What a phone keeps through lost files, copies, damage and roll-backs

**Overturned in part:** [damaged pages, refusals and images](phones-that-go-back.md) have since been mended.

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

A `chmod` or `chown` of the lock costs one mark. A snapshot of a whole disk or machine keeps both times. So that tests still have true twins, `driftwood-lab image` has a copy forget them.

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

## The counts of earlier claims

| Option | Verdict |
|---|---|
| Keep them in the clear | The folder would show the keys of a slice that it has lost the right to. |
| Seal them with a secret that an edge gives only to those claims | Claims that merely overlap the earlier ones would still bring the row back, and so would a new seal key. |
| Take no slice from an edge that is not current | It refuses for lack of a network. |
| Keep each under a hash of its key | Taken, as for the lengths in sets. Whoever has the folder and guesses a key can read a count that this subject was once sent. |

No check can claim a count whose key is unknown. So one that comes back into use, and is above the edge's, is checked then.
A view that scans a tally gets back only the keys that the edge sends.

**Tests.** `a_phone_that_returns_to_earlier_claims_remembers_their_counts` and `a_lost_count_of_earlier_claims_is_found_when_they_come_back`.

## A clock that is set back

A sync notes when the boot began, and the date is never before that plus the uptime. The edge's time alone was rejected: one clock that is hours fast would take every phone forward.
So would the phone's own, until its next sync. The earlier of the two needs both to be wrong. The agreed date alone would leave up to a day to go back.

**Tests.** `within_the_boot_of_its_last_sync_a_phone_follows_no_clock_back` and `a_clock_that_is_set_back_after_a_sync_brings_no_day_back`.

## Lost adds to a tally that it may only write

The phone notes the writers that made such a write, and in a new epoch asks how they stand, with empty uploads. If a keeper lacks one, the phone waits for a roll call, by a check that no edge can hold, and asks again.
That needs nothing new of edges. The reset takes every such number to what is not yet safe, also those that lost nothing. Writes from before the upgrade are not noted.

**Tests.** `a_phone_drops_its_lost_adds_to_a_tally_that_it_may_only_write`, and its twin in which one keeper has them.

## Still open, and not built

- **A restored phone delivers a refused write.** Keepers must remember the refusal. To count an empty write under its stamps would change the hashes of all later ones, and read as a clone. So marks need a second set of ranges.
- **A log's lost end passes for sound without a witness.** A second fsync would detect it, and recover nothing. On a busy machine, three runs of 100 took 0.4 to 2.8 ms a commit with one fsync, and 2.7 to 3.2 ms with two. A witness on a disk is that second fsync, and a phone's spare file already tells unless the power failed too. An unsynced commit number in an edge's folder would cost no fsync, and miss only the last half minute before a power cut.
- **A new game refuses writes after a sync at an edge that was just cut off.** To save whatever the game's own file allows would have every old game pile up refused writes after a revocation. The edge should say whether the cluster has ever had the game's file.

## What is forced

An independent check judged three claims. A row that is joined with an unlisted one is a stop. A view that follows a clock back is one only across a reboot.
A clone of a whole machine is not forced, since each write could have a random name. That would be an entry for each write for good, so it is listed as a choice.
