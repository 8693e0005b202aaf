# A write to a closed day left only a number

An independent check found it (K147). A phone that was away for longer than `keep` had its adds discarded in a safe sync, and only `expired` rose.

**Fix.** The device keeps each such operation, and lists it in `undelivered` until it is discarded. They are local entries, so a salvage reports their loss.

A longer default was not taken. `keep` is part of a tally's id. With the same id, edges of two releases would close different days, and a closed day would open again as zero. And any `keep` can be exceeded.
The sync stays safe, or an application that follows the manual of `cd8b256e` would never have a safe one again.

**Tests.** `safe-sync-discards-a-write-to-a-closed-day`, `an_expired_operation_is_listed_with_its_write_until_that_is_discarded`.

**Cost.** A record of about 60 bytes for each, and each page of `undelivered` scans their keys.
