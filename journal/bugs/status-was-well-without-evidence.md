# `status` said that all was well, or blamed the wrong edges

**Who found it.** Two independent checks of the operator's tools.

**How it showed.** It was well in a split between ledgers, with an unfinished retirement, and with a clock three days ahead. With an old profile it called new edges dead, and `backup` failed. Beside an edge with a full disk it blamed sound keepers, and `backup` failed too. Two releases had one build.

**Cause.** The verdict read only some fields, and no stage of the layout. The survey asked the profile's edges, took the charter of the first, and believed each edge about its ledgers whatever its layout. The build was the crate's version.

**Fix.** A pattern names every field of an edge's status and where it is judged. `findings.rs` judges links, clocks, stages and the number of keepers. The survey takes the latest charter, and follows its roster. An account from an earlier layout counts only if its edge still keeps that ledger. The build names the commit.

**Wrong guesses.** To follow the roster everywhere would have failed `apply` through a profile with one address, such as a proxy's. So `apply` ignores the silence of an edge that its profile leaves out.

**Tests.** The cases `status-well-*`, `status-with-an-old-profile-calls-live-edges-dead`, `status-blames-sound-keepers-after-a-repair`, `status-shows-one-build-for-two-releases` and `backup-fails-while-edge-0-is-away`.

**Cost.** `status` fails until all links are up, which may be a second later after a start.
