# `retire`, `replace` and a rollback dropped a webhook's waiting events

**Found by** an independent check of the connectors.

**How it showed.** The receiver was down, and events waited whose rows had left the view. The three senders were retired, replaced or given empty folders in turn, each after the last command or `status` had succeeded.
About half of 100,000 events were left after the retirements, and none of 20,000 after the rollback.

**Cause.** The queues are outside the core, and every verdict on copies came from the core. A new disk is whole in half a second, and a queue takes longer to copy.

**Fix.** A sender notes whose whole queue it has. It needs no new message for that: an offer that is not full has reached the end of its queue, and one that follows a receipt on the same connection has skipped nothing. So this works beside earlier releases.
Until it has every other sender's queue, its testimony does not call ledger 0 whole. A retired edge has handed over only with two senders' receipts for its last waiting event. `status` calls a sender recovering while it lacks a queue in which events wait.

**Wrong guesses.** The first plan had the mates report whom they had filled. But a mate learns of a wipe up to a second late, and for that second vouches for an empty disk.
A rolled-back edge reports only its count, so `status` compares counts there. Equal counts are evidence and no proof, which is all that such a release gives.

**Tests.** The cases `retire-drops-webhook-events` and `rollback-drops-webhook-events`, and `replace_and_status_succeed_only_once_a_new_disk_has_every_event`.

**Cost.** Those commands take as long as the copy, which is some seconds for 100,000 events. They do not end while a sender's queue cannot be opened.

**An independent check of the fix** showed that a sender's note outlives a split (`status-is-well-while-one-sender-has-the-only-events`). Now each holder also says which senders have given receipts for its waiting events, and `status` needs both sides' word. It goes by the events of one to two seconds ago, or steady events would never let it succeed.
