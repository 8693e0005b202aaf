# A bad sector at the start of the log lost writes without a word

**How it showed.** An independent check killed a phone that had unsent writes, and zeroed the first 4 KB of `driftwood.db-wal`. The phone opened with no error, and up to 138 saved adds were gone. Damage anywhere else in the log was reported.

**Cause.** SQLite ignores a log whose header is bad. We look for the commits behind damage by the header's salt, or by the first frame's if the header is bad, and one sector held both.
A header of zeros even passed for sound, since zeros fit their own checksum. Edges use the same store, and took such a disk for an old one.

**Fix** (`store/src/log.rs`). If the header is bad, any frame behind it may hold the witness's commit. So the damage is reported, unless the witness vouches for the database without its log. The writes are still lost, as with any damage to the log.

**Tests.** `a_bad_sector_at_the_start_of_the_log_is_reported_once`, which fails without the fix, and `a_power_cut_that_tears_the_header_as_the_log_starts_again_is_not_taken_for_damage`. The earlier test flipped only single bits.

**Cost.** A power cut that tears that sector, and erases the witness too, is reported as damage though nothing was lost.

**Wrong guess.** That only the salt was at fault. The first fix still failed on zeros.
