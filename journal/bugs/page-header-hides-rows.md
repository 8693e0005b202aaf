# Damage to a page's header hid rows from a running replica

**How it showed.** Only in a test that was written for it. With the count of rows in a page's header lowered by one, a lookup found nothing and the commit succeeded.
On an edge a missing mark counts a batch twice. A backup taken then lacked the rows for good.

**Cause.** Our checksums cover keys and values. A lookup that finds nothing checks its neighbours, but those are sound. Only the check at open reads the headers.

**Fix.** That check reads every page, so it is enough that none changes afterwards. A thin layer under SQLite (`store/src/pages.rs`) remembers a checksum of each page
that it has read or written, and fails a read that differs. A snapshot checks the structure first.
SQLite ignores a failure to fold its log in, so after a bad page every write to that file fails too. Otherwise the log would grow for ever, in silence.

**Tests.** `a_page_header_that_is_damaged_while_running_hides_no_row` and `damage_in_the_log_of_a_running_store_is_reported_when_the_log_is_folded_in`.

**Cost.** A hash of each page read or written, about 25 bytes of memory for each page, one more pass for a backup, and some `unsafe` code.

**Not taken.** SQLite's `cksumvfs` stores the checksums, and so would have meant rewriting every folder.
