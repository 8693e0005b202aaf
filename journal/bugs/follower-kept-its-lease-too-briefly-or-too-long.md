# The follower kept its lease too briefly, or too long

**Found by** an independent check of the fixes to the connectors.

**How it showed.** At 4 Mbit/s a round of 14 MB was tried for ever. A follower whose scan hung was never relieved by its spare.

**Cause.** A round of up to 15 MB had become one write, during which the lease was not renewed. A scan without rows renewed it without a bound.

**Fix.** A round with over 6 MB of text is beyond the promise to show whole, and goes in parts. The lease is renewed during any write that is larger than a part. A scan that gives no row for 30 s, or the takeover time if that is longer, ends the session, and the next waits twice as long.

**Tests.** `follower-never-ends-a-large-write-on-a-slow-link`, `spare-never-relieves-a-follower-whose-scan-hangs`.

**Cost.** A scan that is rightly silent for minutes is begun several times.
