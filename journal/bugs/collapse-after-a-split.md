# Edges that were short of CPU made each other slower, and never recovered from a split

**How it showed.** `driftwood-lab load workloads/scale/split-light.toml` has 1,000 edges share one machine. Within 30 s of the first split no sync finished, and that went on after the split had healed. It did so in two runs of two.

**Cause.** Slowness set off more work, in three ways.

- An edge that ran late blamed its links. Each that it gave up cost probes, handshakes, and a whole vector of totals from the next contact.
- Keepers that are only slow seem silent, so many edges summed the batches that they carried, and flooded those sums. Each link that came back had all the sums sent to *every* link. That was a quarter of the profile.
- Each new contact asked for the other's whole state, so as to vouch for it. Only the word of a quorum's members is ever used.

**Fix.** An edge waits 2 s longer for its peers after each round in which it ran late, up to 16 s, and 0.4 s less after each other round (`links/mod.rs`). It tells of carried sums only that often.
A link that comes back is the only one to be told them again. Only members vouch.

**Tests.** The last four of `sim/tests/staleness.rs`, each with a planted bug that undoes its part. The simulator can now starve an edge in every turn. It does not charge for work, so it cannot show the collapse itself: [the run](last-runs.md) does.

**Cost.** An edge that keeps running late, as on a very slow disk, takes up to 19 s to notice a dead peer, and passes carried counts on as seldom. A hello has one more byte.

**Wrong guesses.** We suspected empty reports, the record in each commit, and transfers that are never given up. None stood out in the profile.
We also took the run's 13,191 wrong answers for the edges'. The load tool's light phones [did not read the flag](light-phones-ignored-not-current.md) that says "not current", so that count says little.
