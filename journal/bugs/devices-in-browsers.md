# Devices in browsers

An independent check of `cd8b256e` found these, but for the last two. [The browser's store](../the-browsers-store.md) has the designs and their costs. Each test is a case in `faults/cases/`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 4,800 rows of 60 KB never opened again in Firefox | One `getAll` of over 256 MB | Pages | `large-device-never-opens-again-in-firefox` |
| One emptied file of a download locked the device | That `getAll` failed as a whole | Pages halve down to the entry, which is salvaged | `one-lost-file-of-a-download-strands-a-browsers-writes` |
| A flipped bit was shown as current | No checksums | The native store's, and its sum | `flipped-bit-in-a-browser-is-called-current`, `browsers-store-of-version-11-opens-whole` |
| A copied profile lost a write | It kept the writer | A writer for each visit, at a mark each | `copied-profile-that-syncs-first-loses-writes` |
| An old tab erased a new tab's table | Each load erased what its SQL file lacked | Such downloads lie dormant | `older-tab-erases-a-newer-tabs-rows` |
| An old tab's token brought its slice back | Each worker and each tab kept its own token | The store has the token | `older-tabs-token-brings-back-its-slice`, `older-token-returns-after-the-worker-dies` |
| No tab opened after the site was cleared | It could not see the worker's lock, and took the worker for dead | It starts its own | `no-tab-opens-after-the-site-is-cleared` |
| `open` never ended beside a blocked tab, or a worker that died early | No limit on the greeting | Its own worker after 5 s | `no-tab-opens-while-the-first-is-blocked`, `tab-hangs-if-its-worker-dies-while-starting` |
| A frozen worker held the others without end | Its transaction outlasted its lock | `Locked` after 5 s | `frozen-worker-holds-other-tabs-without-end` |
| A full disk ended reads and uploads in Chromium | Each turn had to open IndexedDB | They go on from memory | `full-disk-ends-reads-and-uploads-in-chromium` |
| After the site was cleared, a sync said "safe" for writes that were gone. It was a lead | The worker forgot them with the store | It puts as many in doubt. Each answer tells the page that count, which it gives its next worker: a second check found that gap | `cleared-site-calls-lost-writes-safe`, `cleared-site-calls-lost-writes-safe-once-its-worker-ends` |
| After an old tab's salvage the new tab never opened. The model test found it, and a native application that is rolled back had it too | The salvage took rows of a table that it did not know for counts, and stored numbers for them | It stores numbers only for known tallies | `random-life-of-a-browser` |

Chromium may empty a damaged database by itself, and says so in `dataLoss`. The device reports that as a loss. No test provokes it.
The browser now also tells the core its worker's uptime, so that a clock which is set back brings no day back while the worker lives. That is untested in a browser.

**Open.** With tabs of two builds, one's sync is safe after a clearing took the other's writes, until that one makes a call. A query that sums 4,900 terms overflows Chromium's stack before it is refused. The call fails with `Internal`, the next starts another worker, and no write is lost. One of 2,500 or 20,000 terms is `Invalid`.

**The game** stored the sign-in's reply before it checked it, had no timeouts, and seeded its rows at each start. It now starts from its stored session, and its service worker prefers its own files to an error page or a wait of 2 s.
It also syncs every 5 s while it is offline, and tells its other tabs of an impression. The browsers' test of the example plays the error page and the hang.
