# A busy webhook missed a row, and never retried another

**Found by** two independent checks of the connectors.

**A row that came and went.** While a sender recorded 250,000 rows, one more entered and left. A later large step pushed both out of the feed that streams share, and the sender began again from a snapshot, with no gap in `status`.
To note a gap at every such snapshot would be true of almost none, and would deliver nothing. To keep the steps would not do either, since a step of over 8 MB is cut short. So each sender has a tap on the feed, which keeps up to 16 MB of the rows that enter. After a snapshot it posts those that are no longer there. A gap is noted only if a row left after the tap had overflowed.
That check also found that a new SQL file ends the feed, and its taps. A busy sender now looks again in the turn in which its tap is cut. Two new files within one spell of recording can still hide a row.
Tests: `webhook-misses-a-row-between-two-large-changes`, `webhook-misses-a-row-after-an-apply`. Cost: a pointer for each row that enters, until the sender's next look.

**A retry that never came.** Events that have failed least go first. At 200 rows a second there were always eight new ones, so one that had failed once waited until the rows stopped. The first fix gave failed events four places after a pause. A second check showed that this is too few if one request in twenty fails, and that it never applied with under eight new events. Now passes go over all failed events, with half the places of each round, and the pause between passes doubles while any is left.
Tests: `webhook-never-retries-an-event-under-steady-load`, `webhook-never-retries-an-event-that-has-failed-twice`, `webhook-never-retries-after-an-outage-under-light-load`.
