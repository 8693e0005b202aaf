# A reply that was cut was fetched again whole, and a large row never arrived

**How it showed.** Without a pack, one drop cost up to 2 MB, where 128 KB is promised. And a row with 590 KB of computed text never arrived over a link that always dropped sooner.

**Cause.** A device could use only whole pieces, and a piece never splits a record.

**Fix.** The two cases need different things.

- *Between records.* A large piece now has a *stop* after each 64 KB, with the step of the round that it has reached. The device shortens a cut piece to its last stop, or its last whole answer, and stages that.
  It is a piece that the edge could have sent, so it outlives a restart and counts at any edge. It never ends a round, so nothing shows from a reply whose relayed edits are missing.
- *Within a record.* The device cuts the bytes that arrived into chunks of about 10 KB, and sends their hashes with its next request. The edge leaves those chunks out (`remnant.rs`).
  Chunks end where their content says, since another edge puts the same text at another offset. This is below both cores, and covers stored values too.

The same mistake was in two more places. A pack's tail ignored a request for small pieces. And a part of a pack with one large value began again after each long outage, so the device now does without packs after that, until a sync ends.

**Tests.** `a_reply_without_a_pack_is_not_fetched_again_when_it_is_cut`, `what_arrived_of_a_reply_without_a_pack_outlives_a_restart_and_counts_at_another_edge`,
`the_text_that_a_view_computes_for_one_row_arrives_over_links_that_always_drop_sooner`, `a_long_tail_keeps_to_the_size_of_piece_that_is_asked_for`, `a_large_value_in_a_pack_arrives_over_a_link_that_always_goes_down_sooner`.
The simulator and the random histories of downloads now cut replies at any byte.

**Cost.** Four bytes for each stop, and rows are packed 64 KB at a time. After a cut, a request is longer by 0.2% of what arrived, and the edge hashes its reply.

**What is left.** Chunks are kept only in memory, and a cut tail or list of removals is spared only where the next reply has the same bytes: `known_issue_the_start_of_a_large_value_is_fetched_again_after_a_restart`.

**Wrong guess.** That hashes alone would do. Edges number their shapes differently, and one edit shifts every bit of a packed block, so small records seldom match.
