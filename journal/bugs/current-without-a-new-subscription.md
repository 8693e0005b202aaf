# A sync said "current" of a view that it had never fetched

**How it showed.** A game subscribed while a sync was under way. That sync ended `current`, with 0 of 4 ads.

**Cause.** A session looked only at the subscriptions that it began with.

**Fix.** The device's record has a mark that rises with each new subscription. A session that finds it changed asks for every view again before it ends. Comparing
the lists would have missed a view that was dropped and taken up again. Our first mark also changed whenever the device was read from disk, and a test that restarts it after each request never ended.

**Test.** The case `current_with_an_empty_list`. **Cost.** One more request in such a sync.
