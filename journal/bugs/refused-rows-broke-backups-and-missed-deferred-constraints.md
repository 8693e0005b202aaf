# The table of refused rows broke backups, and missed deferred constraints

**Found by** an independent check of the fixes to the connectors.

**How it showed.** After an upgrade, `pg_dump` by a role that may read all tables failed. One key that a deferred foreign key refused stopped the export for good.

**Cause.** An identity column made a sequence that nobody was granted. A deferred constraint fails at `COMMIT`, outside the savepoints.

**Fix.** Rows are numbered under the exporters' lock. A refused transaction is tried once more with all constraints immediate. To make them so from the start would refuse rows that a later statement makes right.

**Tests.** `upgraded-exporter-breaks-the-backup`, `export-stopped-by-a-deferred-constraint`.

**Cost.** A round with such a row is done twice.
