# `replace` did not say whom it waited for, and `cluster up` gave up on an edge that was catching up

**How it showed.** Both were found by reading. With a second keeper dead, `replace` said only that the new edge should "start and catch up", though it
ran. `cluster up` stopped every edge after 120 s if one was still catching up, so a slow one never finished.

**Cause.** `replace` did not ask the edge why. The timer of `cluster up` measured duration, and not silence.

**Fix.** `replace` passes on the edge's own advice, which names the edges that it waits for. `cluster up` gives up only on an edge that has not
answered `catching_up` for 120 s, and after 10 s says what it waits for.

**Test.** `a_dead_edge_is_retired_only_when_said_to_be_gone_and_not_without_a_majority` checks the advice. `an_edge_is_given_up_for_its_silence_and_never_for_how_long_it_catches_up`
runs the timer of `cluster up` for an hour of made-up time, and was seen to fail without the fix. No test waits out the 120 s with real edges.

**Cost.** One more request in each round of `replace`.
