# A phone was told "current" without counts that its edge had called safe

**How it showed.** A phone's first impression was safe across a partition. It handed ten more to a keeper that lacked the first, and that keeper copied them and was then cut off.
The phone sent the first again, and was told "safe". The keeper counted all eleven, and sent other phones none (`safe_count_is_kept_from_phones`).

**The cause.** Every batch from a client was taken to be on one disk only, and held back all that its writer wrote later.

**The fix.** A phone that sends safe updates again says so, and sends them apart from newer ones. If they hold back a later batch that has a second copy, the edge releases them to devices.
It still calls them safe only on a confirmation of its own.

**Since replaced,** because a phone could [lie](false-claim-of-safe.md). That has the present tests.

**The cost.** A byte in each upload, and one more request when a phone fills a gap. A phone that lies can have its own counts sent out while one disk has them.

**A wrong guess.** That the edge could tell by itself, since a later batch has a copy. But the pieces of a long batch are sent without waiting for "safe", so a later piece may be copied before an earlier one.
