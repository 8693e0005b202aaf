# Refusals told a writer which keys were in a set

**How it showed.** A role that may only write a set offered the length 2^24 + 1, behind a gap so that nothing changed. That was refused only for keys that had never been written.

**Cause.** The limit was 2^24 above the exact length that the edge knew.

**Fix.** The limit moves in whole steps of 2^24, so it is the same for every key that has changed fewer times than that.

**Test.** The case `set_refusals`. **Cost.** A hostile phone can raise a length twice as fast, and needs 2^39 batches to use it up.

**What is left.** A new key costs more, so the pace still tells whether a key was ever written. To charge for every key would delay honest phones that write the same few.
