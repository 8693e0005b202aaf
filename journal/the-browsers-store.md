# The browser's store, its writer and its tabs

**The problem.** The browser shared the device's core, and nothing of its store. An independent check of `cd8b256e` found what the native store has for good reason: it showed flipped bits as current,
one unreadable entry locked the device, and a copied profile lost writes. It also found that each worker acted as if the device were its own. [The bugs](bugs/devices-in-browsers.md) has each case.
Options without numbers were weighed on paper.

## Checksums

| Option | |
|---|---|
| A checksum behind each value, and all values rewritten at the first open | One transaction as large as the store. A device near its quota could never make it, and so never write again. |
| Checksums in entries of their own | Twice the entries, and twice the requests in each commit. |
| Only a sum in the head | It finds damage and cannot place it, so a salvage would have to doubt the outbox. |
| **A checksum behind each value, a sum in the head, and the old form told by its type** | Taken. Version 11 stored an `ArrayBuffer`, and version 12 stores a `Uint8Array`. Old entries are rewritten 4 MB at a time, as there is room. |

The checksum and the summand are the native store's, moved to `device/src/checksum.rs`. The salvage was shared already. A browser still has no second copy of its outbox: IndexedDB does not say where it puts an entry, and the copy would halve the room for writes.

## Reading

A cursor would cost a task for each entry. `getAll` with a count cannot know the size of its answer. So a page starts at 64 entries, doubles while it is under 16 MB, and is halved when it fails.
The same halving isolates an unreadable entry, which counts as damaged after two failures by itself. Each page has its own transaction, which checks the head.

A salvage empties the store and writes what is sound, since an entry with a damaged key cannot be named in a delete.

## A writer that a copy does not share

Whatever is stored goes with a copy of the profile. So only memory can vouch for a store.

| Option | Marks | |
|---|---|---|
| A new writer for each worker | One for each load that writes | A site of many pages would pay for each. |
| A session cookie | One for each start of the browser | It is sent to the server, and "continue where you left off" stores it in the profile. |
| `sessionStorage` alone | One for each tab | Restored tabs take it along too. |
| A time in the store | One for each pause | A copy that starts at once passes, as the case's does within 2 s. |
| **A session that living workers hold as a lock, and that a page hands to the next in `sessionStorage` for 30 s** | One for each visit that writes | Taken. The session is the `birthmark` that a native folder has. |

**The cost** is a mark of about 40 bytes on three edges for each visit that writes, for good. At a visit a day that is 44 KB a year for each player. Ten reloads still take one writer. Native devices pay nothing new.
A copy that restores its tabs within 30 s of the original's last page is not told apart. It is as wary as before, and has its losses in doubt.

## Whose token, and whose subscriptions

The last token is stored, and each load takes it unless its page has just called `open`. Before, a token lay in IndexedDB only while writes under it did.

For downloads that a tab's SQL file lacks, to run the core under the newest file was rejected: an old tab must still read its own views. They lie dormant. That has three consequences, which were found by reading:
a dormant download misses checks and resets (the disk notes that), misses new versions of the cluster's file (each load follows it again), and its own rows were dropped once safe (they now stay).
Only a page that opens the device alone erases such downloads, or a dropped view would take room for ever. The note of the subscription stays, so a later page fetches it again.

**Wrong guess.** We took a salvage to be the same under any SQL file. The first run of `random-life-of-a-browser` showed otherwise, in its 19th step: see the bugs.

## Waits

- A shared worker that has not greeted in 5 s races one of the page's own. To give up on it would restart the download on a slow link.
- After a site is cleared, Chromium has two sets of locks. A page that cannot see its worker's lock starts its own worker, which needs no lock. To ask the port whether the worker lives was rejected, since a busy worker answers late.
- A frozen worker's lock is taken after 4 s, and its transaction fails the call at 5 s. That limit holds only while another worker exists, so a slow disk alone fails nothing.
