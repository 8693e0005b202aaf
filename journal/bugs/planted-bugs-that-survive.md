# Open: some planted bugs are no longer caught

**Found by** our own run of the planted bugs at `de3b896b`, each once, against the tests that it names. Of 522 we ran 511. 490 were caught, each by a test that passes without the bug. 21 survived.

Three have a new test or assertion, which has not been run with its bug: `gap-in-the-redo-log-is-its-end`, `votes-for-a-date-never-lapse`, `call-of-any-size-is-one-write`.
The first survived since the witness now reports the same damage, and the second since each vote in its story was replaced before it could lapse. The tests cost under a second.

Two went with their code: `roll-call-gathers-no-evidence` and `third-copy-is-offered-as-new`. These are now caught by `sim/src/scripts/uncovered.rs`, whose scripts take away what had covered for the rule. The causes are from reading:

| Planted bug | What covered for it |
|---|---|
| `safe-level-kept-from-devices` | Another edge echoed the level |
| `safe-levels-are-not-repeated` | A link that comes back is sent all levels |
| `unreached-totals-never-compared` | Answers to other questions have totals too |
| `lost-copy-is-not-made-again` | The wiped stand-in fetched the batch as it caught up |
| `new-edge-writes-to-its-empty-book` | The overlay showed the add at its own edge, and no other was read |

These are holes, and their causes are not traced. A later guard may cover for some:

- `holder-keeps-a-page-without-those-before`
- `question-waits-behind-a-finished-answer`
- `lacking-edits-age-nothing`
- `removals-resume-in-a-later-sync`
- `download-resumes-where-removals-did`
- `damaged-log-passes-for-torn`
- `edge-that-lacks-edits-is-current`
- `overlay-merged-under-an-old-root`
- `promotions-void-roll-calls`
- `third-disk-exposes-all-that-it-carries`
- `empty-book-ends-a-carriers-sum`
