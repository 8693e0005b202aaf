# A phone held the count of every past campaign in memory

**Who found it.** An independent check of phones' returns.

**How it showed.** After a year of returns, with always 40,000 campaigns, a launch took 111 MB in place of 45.

**Cause.** Each snapshot copied every bound, and each launch loaded those and all the phone's own numbers.

**Fix.** Once bounds outnumber rows by 4,096, a snapshot moves those that no row reads into buckets on disk. A launch leaves them there, and likewise its own numbers. A level is recalled when a row, a write or `value` first needs it.

**Not taken.** To drop the counts of deleted rows. A row that is inserted again keeps its counts, and may return at an edge that lacks them. A capped ad would then come back.

**Tests.** The case `phone-keeps-the-count-of-every-past-campaign`; `protocol/tests/device/past_levels.rs`.

**Cost.** Such a phone makes a pass over its rows for each reply, and `value` may read the disk. A game that goes back to `2c0f1acd` does not see the buckets, so there a row that returns has only the count that an edge sends.

**What is left.** The disk still grows with the keys, as it must. A check in a new epoch claims all of them, and holds them in memory meanwhile. Memory is given back only at a launch. Slices, and keys that start with a date, are still loaded whole.
