# Webhooks stopped at midnight without a majority

**Found by** an independent check of the fixes to the connectors.

**How it showed.** With one edge of a pair down over midnight, the other posted nothing of a dated view, and did not say so. A row that left before that sender restarted was never posted.

**Cause.** The guard against a fast clock waited for an agreed date, which takes a majority, and kept the view's changes only in memory meanwhile.

**Fix.** A sender waits only while a majority's live votes are for an earlier date, and reports itself blocked after 30 s. To record such events on disk and post them later would also cover a cut-off fast clock, but changes the queue and how senders merge it; that was not tried.

**Tests.** `webhook-drops-a-row-shown-before-the-date-is-agreed`, `webhook-stops-in-silence-at-midnight`, and still `one-fast-clock-posts-a-webhook-days-early`.

**Cost.** A fast clock that no majority contradicts posts early again: in a pair, with one of three edges down, or just after a start. An early event is the lesser harm than a lost one.
