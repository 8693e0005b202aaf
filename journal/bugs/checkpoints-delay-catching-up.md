# A wiped edge waited for data that only makes downloads smaller

**How it showed.** `packs_from_a_faulty_cache_over_links_that_drop_break_no_promise` failed on seeds 19 and 115 ("edge 0 does not recover") and 66 ("batches are stuck").
`driftwood-lab sim --seals` failed 29 histories of 200, and none of 40 with `--no-packs`.

**Cause.** The answer from which an edge catches up also carried its peer's checkpoints, the points in the past from which packs start. Each has a whole frontier, so in the simulator they
were most of the answer: a wiped edge had received about 100 KB after four seconds, and was not done. In seed 66 a keeper could fold again only 28 s after healing.

**Fix.** Checkpoints no longer travel. They are a cache, and an edge must not wait for a cache.

**Test.** The same one, unchanged. Seeds 0 to 299 of `--seals` and of `--absences` pass.

**Cost.** A wiped edge has no pack for a phone that last synced before the wipe, and sends it an ordinary reply. That still has only what is new, and still resumes in pieces.

**Wrong guess.** We first blamed the pages in which carried batches are sent, which had changed at the same time.
