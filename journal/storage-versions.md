# Versions of what is stored

## The problem

One function encoded both messages and records, and began each with the protocol's version. Raising that version would have made every folder
"damaged", with the advice to start empty, on phones with unsent impressions too. We found it by reading the code. The byte had gone further than records:

| Where it was | What a new protocol would have done |
|---|---|
| The *keys* of a device's levels and of the tree's nodes | Missed them, with no error |
| A batch's updates and an edit, which go from a message to the disk as they are | `Book::count_stored` skipped the batch, with no error |
| A seal's totals, inside the charter | Read them as empty, with no error |
| Stamps, read tokens and stream cursors | Refused a stamp that was in doubt with "prepare the write again", which may count twice |
| The digests of charters, eras and frontiers | Nothing, since they are only compared within one protocol |

## Two encodings

`wire` is for whole messages, and compiles for nothing else. All the rest is `stored`. It keeps the leading 1, now a constant.

We thought of taking that byte out. The migration would then rewrite every record, the checkpoint included, to save a byte. And no migration reaches a stamp
that a client holds, so the old form would still have to be read. With the byte kept, raising the protocol to 2 changed the golden files of
messages, and not one of disks, stamps or tokens.

A folder has one version: SQLite's `user_version`, which `f6d1824` set to 2 and checks. It is now 3, so that program refuses a migrated folder by its number.
We ran it on an edge's and a phone's to see. A version in each record would keep every old shape alive on every path that reads.
Since version 6 the header also has [a copy that shows damage](bugs/damaged-storage-version.md), which every later release must write too.

## When the migration commits

These were compared by reasoning. The tests in `crates/store/tests/store/versions.rs` hold the last to the reasons.

| | |
|---|---|
| At open, as an ordinary commit | **Wrong.** A commit makes the witness vouch for the disk. A restored folder would pass for current, and reuse its stamps. |
| At open, leaving the witness alone | Right, but a phone that is updated on a full disk could no longer read, or deliver what it has. |
| **At the start of each transaction, until one commits a write of the replica's** | The version and the records change together or not at all. Until then the migration is rolled back, and repeated. |

## A phone's views

A phone stores pieces as they came, so its folder holds the download's format. The migration keeps the applied pieces, drops a download that was
under way, and has each view fetched again beside the old rows, as a new edition is. Large values do not travel again.

The pieces still decode, so today it could have kept the cursor. But then a request, a header and a course could never change without more old shapes, and
the way to a new format would be code that nothing runs. When the format does change, only `reframe` has to: it reads the applied pieces with the old
decoder, which moves there, and writes them with the new. No design does without that decoder, since those pieces are the only copy of the old list.

One more thing is stored that does not look it. A view's edition and an application's digest are hashes of *plans*, so a better planner would strand
phones and stamps. The checked-in folders hold a join under an `OR` for that reason.

## A newer folder

Opening a database to ask its version changes it: SQLite makes a log and an index, and on closing moves in what a killed process left in the log. The
file's header alone will not do either, as the new version may be only in that log. So a folder with a log is read without locks or a shared index, and before the witness is
opened. The SDKs have a kind of error for it, because the advice for `Storage` is to start with an empty folder.

## A record that does not decode

Such a record has passed its checksum, so a bug or another program wrote it. Several readers took it for an absent one: of batches, of the log of edits, of
a device's levels, of a view's source, of a seal. An edge started on such a batch, and served a count without it.

Returning errors would have put a `Result` on most of the ledger's functions. But a failed read already has a way out: it finds nothing, and the commit
fails, so nothing that was computed leaves. `Storage::report_damage` takes the same way. An edge stops at such a commit, where it used to open its core again and might
not meet the record twice. At its start it decodes every batch, carried ones too. A seal is checked when its charter is decoded, because it also comes
from the network, and a bad message must not stop an edge. One reader is left lenient: a device's list of learned addresses, which is only a hint.

In the simulator half of the damaged values now fit their checksums. A history fails if one is read and not reported, or if a sound disk is called damaged.

## The folders

[`make.py`](../crates/cli/tests/folders/make.py) had the real `f6d1824` write six edges, two phones and a backup, and killed them: 211 KB packed. `old_folders.rs` opens
them with and without their witnesses, commits stamps that the old edges gave, and counts exactly.

The charter on each disk names its edges' ports, and the greater address wins. Our first try put a 0 before each port, which `cluster init` took off. The edges
are now at `127.0.0.10`, which as text is less than any port at `127.0.0.1`.
