# A write could be prepared, and then not committed

**How it showed.** 1,800 adds with long keys fitted a role's 1 MB. Their stamp had 2.3 MB, and its commit was `too_large`.

**Cause.** A stamp holds each key twice, in base64, and a commit was allowed only twice a write's body.

**Fix.** It is allowed three times. And `prepare` refuses to give out a stamp that is over that limit, whatever made it long.

**Test.** The case `a_stamp_that_was_prepared_can_be_committed`. **Cost.** A device's token may send 3 MB to this route, not 2.
