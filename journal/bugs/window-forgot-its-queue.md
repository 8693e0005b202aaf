# A link's window forgot what was queued whenever the peer's run changed

**How it showed.** Seed 72000151 of `sim --changes --slow-links`, on the code of that day, missed the limit of 30 s: an edge was still catching up.
Given longer, it agreed in 34 s. No answer was wrong.

**Cause.** When a message came from another run of a peer than the last, the link's window took all that it had sent for gone. But those bytes may
still be in the link's queue. And runs show no order, so each late message of a run that has ended changes the run twice. Each change
also has a keeper ask about all its unfolded batches again, and it did so into a window that seemed empty. In that history an edge restarted every few seconds, and a tenth of all messages
came late. Its mate's link of 10 KB/s came to hold 19 s of messages, of which the window knew 32 bytes. The new charter, and the challenge that proves a run, waited behind them.

**Fix.** The window keeps its count. Places in an edge's own stream do not depend on the peer's run, so the new run's first reply frees all that was lost before it, as after a partition.

**Tests.** `late_messages_of_a_run_that_has_ended_make_no_room_on_a_slow_link`, and the planted bug `window-forgets-its-queue-at-a-new-run`.
The fix changes the seed's whole history, so that is not kept.

**Cost.** If the window was full when a peer ended, bulk for its successor waits one more round trip.

**Wrong guesses.** First the pages of carried batches, which were few. Then the exchange of hellos and challenges between edges of different eras, which
was lively, but well within what the link could carry.

**Left as it is.** The simulator delivers far more messages of ended runs than real connections would, so this was probably rare in use.
