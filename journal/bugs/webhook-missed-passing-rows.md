# A busy webhook missed a row, and never retried another

**Found by** two independent checks of the connectors.

**A row that came and went.** While a sender recorded 250,000 rows, one more entered and left. A later large step pushed both out of the feed that streams share, and the sender began again from a snapshot, with no gap in `status`.
To note a gap at every such snapshot would be true of almost none, and would deliver nothing. To keep the steps would not do either, since a step of over 8 MB is cut short. So each sender has a tap on the feed, which keeps up to 16 MB of the rows that enter. After a snapshot it posts those that are no longer there. A gap is noted only if a row left after the tap had overflowed.
Test: `webhook-misses-a-row-between-two-large-changes`. Cost: a pointer for each row that enters, until the sender's next look.

**A retry that never came.** Events that have failed least go first. At 200 rows a second there were always eight new ones, so one that had failed once waited until the rows stopped. Now failed events get half the places after a pause that doubles with their failures, from 1 s to 30 s.
Test: `webhook-never-retries-an-event-under-steady-load`.
