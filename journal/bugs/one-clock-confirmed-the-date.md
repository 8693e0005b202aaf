# A phone with a right clock showed the wrong day

**Who found it.** An independent check of phones.

**How it showed.** One cut-off edge whose clock was three days slow set a phone back three days. After a restore that undid a jump of one day, a phone stayed on tomorrow.

**Cause.** The agreed date is a lower bound, but one clock that matched it confirmed it. And a reset took a fall of one day for an edge that had not heard yet.

**Fix.** Edges go on voting for the agreed date, and confirm it only while a majority does. A device notes a restore on its disk, and at the end of that reset takes the date that it is told.

**Tests.** The cases `phone-with-a-right-clock-goes-back-days` and `phone-keeps-tomorrows-date-after-a-restore`; `one_slow_clock_that_is_cut_off_corrects_no_phone`.

**Cost.** If the SQL file uses days, every hello has votes: by calculation, at most 0.8 KB among 300 edges. A side without a majority corrects no fast clock, and earlier releases cast no such votes.
