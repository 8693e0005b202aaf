# One write that a new role might not make held up all later ones

**Since then:** `known_issue_a_write_waits_behind_one_that_the_role_of_a_reopened_game_may_not_make` and `known_issue_a_game_that_is_ahead_of_the_cluster_holds_back_its_later_writes` are no longer expected failures. The rest is as it was written.

**How it showed.** A tester's phone held one write of feedback, and its token was renewed as `phone`. Every sync was refused, and none of 50 later impressions counted.

**Cause.** A writer's updates count only in order, all writes had one writer, and one refused batch failed a whole request.

**Fix.** When the role may not make a write that is still held, new writes take a new writer, and batches that may be refused go last, alone. The write itself waits for its old role, and syncs say so.
Writes that were already behind it cannot be moved: a backup may have sent them, so new stamps could count them twice. `set_token` therefore refuses a token that would leave any there.

**Tests.** The case `refused_write_blocks_later_ones`; `a_write_that_the_new_role_may_not_make_holds_up_none_that_is_made_later`.

**Cost.** One more writer. If some tally is closed to the role, opening reads the open stream once.

**What stays open.** A game that is opened with the lesser token cannot be refused, and its writes behind the forbidden one wait. To have the ledger skip the forbidden write would lose a saved write
for good, to spare others a delay. To honour the old token would undo the demotion. A real fix needs marks with holes, or a writer for each set of grants.
`known_issue_a_write_waits_behind_one_that_the_role_of_a_reopened_game_may_not_make` shows it.

**The same holds up a game that is ahead of the cluster** (`known_issue_a_game_that_is_ahead_of_the_cluster_holds_back_its_later_writes`). We weighed a new writer after each write to a new variable, and did not build it.
A writer's write ids must be consecutive, so a game that alternates old and new variables would take a writer for each write. Each costs a mark on three edges for good, and lengthens the record that every write stores.
A cap on those writers would only put off the wait. Two writers whose ids interleave would do, but stages, counts and doubts all assume that they do not. And a game that has never synced cannot tell which variables are new.
