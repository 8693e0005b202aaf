# A stamp that was sent again was free, whatever keys were under it

**How it showed.** Twenty requests added 258 MB to an edge of 25 MB, until it restarted.

**Cause.** The pace took a known stamp for a known batch. But the edge gives each key of the new body a slot, to compare and to show it.
A carrier also passed the new body to a keeper, which might count it, and neither had checked its lengths in a set.

**Fix.** A batch is free only if the edge holds the same bytes, or if it is folded and has no key that is new to the edge (`Price::of_upload`).

**Tests.** The case `resent_stamp`, and `another_body_under_a_stamp_that_an_edge_holds_is_not_free`.

**Cost.** A resend of a batch that the edge still holds reads it from the disk.

**Wrong guess.** To give no slots to such a batch. Four places give them, and that would have left the carrier's way open.
