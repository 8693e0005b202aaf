# A list was called current though an edit was held up several edges away

**How it showed.** By reading, and then in a script: one ledger's keepers have an edit, and their links pass small messages but lose the edit. Edges that had heard of it gave no list. Those beyond them called theirs current, for as long as that lasted.

**Cause.** The [age in a report](stale-lists-called-current.md) covered totals alone.

**Fix.** An edge's reports are no newer than the oldest edit that it has been offered and still lacks (`lag.rs`). So the same rule now covers edits, with no new message.
An edit may be offered only two hellos after it was made, so under such a fault a list may be called current for 6.6 s and not 5.

**Test.** `no_list_is_current_without_an_edit_that_is_held_up_several_edges_away`, and the planted bug `lacking-edits-age-nothing`.

**Cost.** While a bulk edit takes over five seconds to spread, no list is current, and devices retry.

**Wrong guesses.** At first only edits that were overdue counted. But an age never goes back, so those two seconds were lost.
The promises also said that an edge with no ledger is told no ages. It is, with the root: `no_stale_list_is_current_at_an_edge_that_keeps_no_ledger`.
