# Capped ads came back while a phone took a new SQL file

**Found by** an independent check of phones.

**How it showed.** A view had two caps. An ad had 100 clicks, and a new file raised the second cap from 10 to 50. The link dropped in the reply that brought the file. The phone listed the ad for as long as it was offline, though neither file does.

**Cause.** An edition does not name the limits of a second gate, so the phone read its state by the new file at once. But its bounds were rounded to the old limit: it held 100 as 10.

**Fix.** If the limits differ, a view reads by the old file until a download is whole, across restarts too. That download must come from an edge that has the new file: one that lacks it serves the same edition, with the old rounding.

**Tests.** The case `capped-ads-return-while-a-phone-takes-a-new-file`; `a_raised_second_cap_waits_for_counts_from_an_edge_that_has_it`.

**Cost.** None. The cursor stands, so no row is fetched again.

**Wrong guess,** found by an independent check of the fix. That every download ends as whole. At an edge that is behind none does, so a lowered cap was never taken up (`phone-keeps-an-old-cap-across-a-split`).
