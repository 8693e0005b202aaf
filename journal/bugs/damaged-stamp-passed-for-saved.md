# A damaged stamp passed for saved

**Who found it.** The simulator's seed 167, once a change to the messages had moved its draws.

**How it showed.** A record that did not decode was read, and the commit went through.

**Cause.** A stamp that waits for earlier edits was committed again. The edge saw that it had a record under that name, and did not decode it.

**Fix.** It decodes the record, so damage fails the commit, as everywhere else (`edits/deferred.rs`).

**Test.** `fixed_seeds_keep_every_promise_and_reach_the_rare_paths`, for as long as a seed reaches it.

**Cost.** One more read for a waiting stamp that is committed twice.
