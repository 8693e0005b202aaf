# An offline phone was refused a write that it could have made online

**How it showed.** With `max_amount = 100`, a phone's 101st impression since its last sync failed with `OverLimit`. A phone that could sync was
refused nothing. That broke "nothing is refused for lack of connectivity".

**Cause.** An edge refuses a batch that is beyond the SQL file's limits, and that would block its writer for good. So the device kept an account of
what it had written since its last sync. It did not need to: it already cut a long resend into batches that fit.

**Fix.** The account is gone. A device refuses only an update that is too large by itself. The edges' pace still bounds how fast a backlog counts.
Its fields stay in the stored records, so that no folder needs a migration.

**Tests.** The case `offline_write_is_refused`, and `a_backlog_of_many_allowances_is_saved_offline_and_delivered_in_batches_that_fit`.

**Cost.** Only the disk now bounds a phone's backlog. Beyond ten allowances it is handed over at one a minute. A write reads one record fewer.
