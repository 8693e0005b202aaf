# A phone's copies of counts and lengths did not fit on a full disk

**Who found it.** An independent check of the fixes that keep [counts](counts-left-with-the-view-that-brought-them.md) and [lengths](set-lengths-were-kept-too-late.md).

**How it showed.** With a few hundred kilobytes free, `unsubscribe` failed, an updated game could save nothing, and a sync of 500 keys of a large set never ended.

**Cause.** Each fix wrote, in one commit, as much as the phone held. A view took over every exact count of an erased download, since its own are rounded. A few hundred keys rewrote all 256 records of a set's lengths. And a folder of an earlier release had all its lengths still to copy.

**Fix.** A view takes over only what decides its rows, which is nothing if it is as recent as the erased download. New lengths go into a small layer above the old ones. If `unsubscribe` does not fit, it tries again, and copies only the longest length of each set that the role may only read. At first it copied none, and a write under a later grant did nothing.

**Tests.** The cases `unsubscribing-fails-on-a-full-disk`, `updated-game-cannot-write-on-a-nearly-full-disk`, `small-change-of-a-large-set-needs-megabytes-free` and `old-folder-cannot-drop-a-set-on-a-full-disk`; `a_phone_writes_on_from_a_large_set_that_has_changed_often`, `a_phone_writes_on_from_an_old_download_that_it_dropped_on_a_full_disk`.

**Cost.** Lengths that change take up to twice the room, and a write to a set reads a record of each layer. After that second try, the phone writes each key of the set on from the longest length, so it beats more concurrent writes.

**What is left.** By reading, a copy still needs room where it is large and needed: for thousands of counts that only the erased download had brought, or for the lengths of an earlier release's download that the role may write, or that an update drops.
