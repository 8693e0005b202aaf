# A list was called current though its counts were over five seconds old

**How it showed.** With 1,000 edges, a phone got an ad past its cap 5 to 10 s after a split. We had also reasoned that a starved edge does the same to every edge beyond it, and that a restarted edge serves what it had when it stopped.

**Cause.** An edge judged only its own lateness. Nothing told it that totals were held up further along the tree, or that it was between one contact and the next.

**Fix.** Each report carries the age of the oldest part of its totals, and is sent every round even if it is empty (`tree/ages.rs`). Beyond 4.8 s an edge still sends its lists, but the sync is not current, so a device tries another edge.
A subtree with no contact stops counting once the burst of probes is over, so each side of a split is current again within about 11 s. Among nine edges or fewer, which need no probes, a split alone does not reach the limit.
A restarted edge holds syncs until it has come as far as the first hello that it hears, or for 1.2 s if it hears none.

**Tests.** `sim/tests/staleness.rs` has 102 edges in a tree as tall as that of 1,000: split in two, with a fifth of them starved, and with no fault. `an_edge_that_has_just_started_calls_no_list_current_that_lacks_what_it_missed`.
The planted bugs `age-of-totals-ignored` and `started-edge-is-current` undo the fix.

**Cost.** About 40 bytes a round for each idle subtree that an edge watches. After a split of a large cluster, devices retry for some seconds.

**Wrong guess.** At first a report gave its age when it was made. The test with starved edges failed: a report can wait seconds for its sender's commit. It now gives a time on the watcher's clock, reckoned from the watcher's last hello, so that all delay on the way counts.

**Not taken.** Refusing the list, as an edge does that knows it is behind. After a split every edge would refuse at once.

**Later.** The load tool [ignored this flag](light-phones-ignored-not-current.md), and the age [did not cover edits](late-edit-called-current.md).
