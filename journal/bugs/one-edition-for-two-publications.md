# One edition stood for two publications

**Since then:** `old-game-keeps-a-deleted-row-after-a-view-is-sliced` now passes. See [oldest-release](../oldest-release.md). The rest is as it was written.

**Who found it.** An independent check of the clients, as four bugs.

**How it showed.** Each followed an ordinary `apply`.

| The new file | Result | Case |
|---|---|---|
| slices a view that reads a tally whole, or undoes that | One phone's sync crashed every edge in turn | `slicing-a-view-of-a-tally-crashes-every-edge` |
| the same, and edges restart | A current phone listed a deleted row | `deleted-row-stays-after-a-view-is-sliced` |
| also scans a tally that a second `LEFT JOIN` looks up | Phones never got its rows | `view-that-gains-a-whole-tally-never-sends-it` |
| undoes that | Edges went on sending every count | `view-that-loses-a-whole-tally-goes-on-sending-it` |

**Cause.** An edition does not say whether such a tally is also sent whole, nor which claims are read beside a scan without a condition. `publishes_alike` added only the lookups. So edges kept the old feed, and phones merged a slice into a whole state.

**Fix.** Publishers and phones ask `sends_alike`, which compares the whole tallies and the claims too, which is all that a publication is built from. A phone that wants a slice fetches anew if it has a whole state. It goes by what is on its disk, so a folder that is already mixed is mended too.

Two more places trusted the edition alone:

- An edge that lacked the slicing file answered a request for a slice with the whole view. It now sends nothing. No test shows that: one expected a sync at a cut-off edge not to be current, and it was. The phone may have carried the file there; that was not confirmed.
- The plan of `apply` said that devices fetch nothing, and its check of joins took the publication for an old one.

**Not taken.** New editions, which would be the plain cure. Games of `2c0f1acd` work editions out themselves, and would never be served those views again. Retiring packs is not needed: none is named that is older than its feed.

**Test.** The four cases, `a_slice_replaces_the_whole_state_of_its_own_edition` and `a_view_that_is_sent_otherwise_in_the_same_edition_is_published_afresh`.

**Cost.** One download when a view becomes sliced.

**Still open.** The merge of a slice into a whole state is in the library, so a game of `2c0f1acd` keeps the deleted row until it is updated (`old-game-keeps-a-deleted-row-after-a-view-is-sliced`). Its request looks like that of a phone with an empty slice. An edge could spoil the checksum for all of those, to make them fetch anew; that was not built. An edge of `2c0f1acd` still crashes on such a file.

Two smaller ones were found by reading, and not reached:

- `check_unmatched` takes a tally for given away before if the edition stays, though it was only looked up (`known_issue_a_tally_that_was_only_looked_up_counts_as_given_away`).
- An edge that lacks the phone's file doubts its list only if `has_stacked_gates`. It should for any indirect lookup, since that file may also scan the tally. This has no test.
