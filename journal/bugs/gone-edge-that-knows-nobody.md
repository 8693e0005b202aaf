# A gone edge that knew only retired edges did not hand over

**Fixed since:** keepers now [greet an edge that has left](../healing.md#three-known-issues). The rest is as we wrote it while it was open.

**How it showed.** Seed 97000751 of `--changes` failed by [a mistake of the simulator's](false-alarms-of-the-simulator.md). Playing its story with real processes showed this bug, which the simulator cannot.
Edge 2 saves an add alone, and is retired as gone. The cluster grows, and edges 0 and 1 retire. Edge 2 returns without its witness. `cluster retire 2` then waits "for edge 2 to hand over" without end, and the add does not show.
With its witness, the edge hands over at once, unless it had already heard that it has retired. An independent check found that second way.

**Cause.** It has three ways to learn the present layout, and each is shut:

- It dials the edges of its own layout, which have stopped.
- The present edges do not dial one that was given up.
- `retire` posts the charter to it. But an edge that is catching up, or knows that it has retired, takes no change from an administrator (`check_keys_are_current`), since it may still trust a key that was dropped because it leaked. The command took that refusal for silence.

The simulator's administrators call the protocol directly, without that check of the HTTP layer.

**What to do.** Give the edge the current `cluster.toml`, restart it, and run `retire` again. It then hands over. `cluster stop-waiting` does not help, since no edge has answered it.

**What is fixed.** `retire` now tells this refusal from silence, and gives that advice. It costs one more request in each round of waiting for the handover.

**Why it is still open.** The edge's check must stay. A whole fix has the keepers dial a retired edge while `retire` runs, which needs a new part of the charter. That is not built.

**Tests.** `known_issue_a_gone_edge_in_doubt_does_not_hand_over_once_all_that_it_knew_have_retired` and `known_issue_an_edge_that_knows_it_has_retired_does_not_hand_over_to_strangers`. They also check the advice, and the way out.
