# Open: some planted bugs are no longer caught

**Found by** our own run of the planted bugs at `de3b896b`, each once, against the tests that it names. Of 522 we ran 511. 490 were caught, each by a test that passes without the bug. 21 survived.

Three have a new test or assertion, which has not been run with its bug: `gap-in-the-redo-log-is-its-end`, `votes-for-a-date-never-lapse`, `call-of-any-size-is-one-write`.
The first survived since the witness now reports the same damage, and the second since each vote in its story was replaced before it could lapse. The tests cost under a second.

These are holes, and their causes are not traced. A later guard may cover for some:

- `holder-keeps-a-page-without-those-before`
- `question-waits-behind-a-finished-answer`
- `lacking-edits-age-nothing`
- `removals-resume-in-a-later-sync`
- `download-resumes-where-removals-did`
- `damaged-log-passes-for-torn`
- `edge-that-lacks-edits-is-current`
- `overlay-merged-under-an-old-root`
- `unreached-totals-never-compared`
- `safe-level-kept-from-devices`
- `promotions-void-roll-calls`
- `lost-copy-is-not-made-again`
- `third-copy-is-offered-as-new`
- `roll-call-gathers-no-evidence`
- `third-disk-exposes-all-that-it-carries`
- `empty-book-ends-a-carriers-sum`
- `new-edge-writes-to-its-empty-book`
- `safe-levels-are-not-repeated`
