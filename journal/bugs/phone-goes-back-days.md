# A phone with a right clock went back days

**Found by** an independent check of phones.

**How it showed.**

- A game was suspended while a reply was on its way, and resumed three days later, offline. It listed the ads of three days before. Its impressions fell in a closed day, were called safe, and were discarded.
- A clock was three days fast at a sync, and was then put right. On days 0 to 5 the phone listed the ads of days 0, 1, 2, 0, 1, 2.

**Cause.** A device takes the difference between its clock and the date in a reply for its clock's *lead*. It read the clock when it read the reply.
And it only passed over the lead while the clock was before the day of that reading, so the lead came back.

**Fix** (`protocol/src/device/days.rs`). The lead is measured from when the request was made, so it is never more than the true one.
The device stores the latest day that its clock has given, and erases the lead once the clock is over an hour before that day.
The lead has a new record. One that an earlier release has stored is dropped, since a false one cannot be told from a true one.

**Tests.** The cases `phone-that-slept-in-a-sync-goes-back-days` and `corrected-clock-sends-the-day-back`. In `protocol/tests/device/days.rs`: the lost impression, a clock that is put right days later, and the old record.

**Cost.** A phone whose clock really is days fast follows it from the game's update until its next sync.

**What is left.** Take a clock that is three days fast at a sync on day 0, and a game that is next opened when the clock gives day 4. It may be day 1, or it may be day 4 with the clock put right.
The game has read the same times in both, so it keeps the correction until it syncs.

**Wrong guess,** found by an independent check of the fix. That a fall of over an hour means a clock put right (`fast-clock-loses-its-correction-after-a-small-step`). It now takes half a day.
A second check showed that half a day from midnight missed a fall of 33 hours (`clock-put-right-in-the-afternoon-keeps-its-correction`). So the device stores the latest hour, and not the day.
