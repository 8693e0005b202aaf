# The follower mistook which tables were its own

**Found by** an independent check of the fixes to the connectors.

**How it showed.** An unrelated table under a dropped one's name made the lag grow for good. A swap by `SET SCHEMA` went unnoticed. After an upgrade, an export in the schema `driftwood` ended a follower of all tables.

**Cause.** The note of followed tables went by the bare name, and was written only once every table fitted. The catalog skipped only the follower's own two tables.

**Fix.** The note has each table's schema and columns, and is written first. A table with none of the old columns is unrelated. Beside an export in `driftwood`, a publication of all tables covers only those that the cluster has.

**Tests.** `follower-never-current-after-a-name-is-used-again`, `follower-calls-a-table-swapped-by-schema-current`, `upgraded-follower-ends-at-the-exporters-tables`.

**Cost.** A replacement that renames every column counts as a dropped table.
