# A read token died at its edge's 17th power cut

**How it showed.** A token for many counts was refused with `conflict`, for good, once its edge had begun 17 new lineages. Nothing had been lost.

**Cause.** A disk remembered the last revision of only 16 earlier lineages. The bound was there because the list travels in every answer to another edge.

**Fix.** The disk keeps the whole list. An answer still has the last 16, and says whether there are more. An edge that holds a token which those do not cover asks once more, for all
(`catch_up.rs`), and only then refuses.

**Test.** `a_token_for_many_counts_outlives_any_number_of_power_cuts` asks the token's own edge and another after each of 40 cuts. A token for what the disk really lost is still refused each time.

**Cost.** 17 bytes on an edge's disk for each start without its witness, for good. So old a token costs another edge a second round trip, with the whole list. What an earlier version has already
forgotten stays forgotten.

**Not taken.** Sending the whole list always. An edge that restarts in a loop without a witness would make every later answer large.
