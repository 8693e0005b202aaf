# Open: a gone edge that returns in doubt, and knows only retired edges, does not hand over

**How it showed.** Seed 97000751 of `--changes` failed by [a mistake of the simulator's](false-alarms-of-the-simulator.md). Playing its story with real processes showed this bug, which the simulator cannot.
Edge 2 saves an add alone, and is retired as gone. The cluster grows, and edges 0 and 1 retire. Edge 2 returns without its witness. `cluster retire 2` then waits "for edge 2 to hand over" without end, and the add does not show.
With its witness, the edge hands over at once.

**Cause.** It has three ways to learn the present layout, and each is shut:

- It dials the edges of its own layout, which have stopped.
- The present edges do not dial one that was given up.
- `retire` posts the charter to it. But an edge that is catching up takes no change from an administrator (`check_keys_are_current`), since it may still trust a key that was dropped because it leaked. The command takes that refusal for silence.

The simulator's administrators call the protocol directly, without that check of the HTTP layer.

**What to do.** Give the edge the current `cluster.toml`, restart it, and run `retire` again. It then hands over. `cluster stop-waiting` does not help, since no edge has answered it.

**Why it is open.** It was found too late to change the runtime. The check must stay. The least fix is for `retire` to tell this refusal from silence and name the file to copy, as it does for an edge that has missed a rotation.
A whole one has the keepers dial the edge while `retire` runs.

**Test.** `known_issue_a_gone_edge_in_doubt_does_not_hand_over_once_all_that_it_knew_have_retired`. It also checks the way out.
