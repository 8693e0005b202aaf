# The schema hid who writes a table, and its generated defaults

**Found by** two independent checks of the connectors.

**How it showed.** The follower took the exported copy of a device table for its source, and deleted devices' safe rows. It left a `NULL` out of an insert, and the edge filled in `now()`. It ended at every start if the first table that it could read was a local one.

**Cause.** `/v1/schema` called device tables and local tables plain tables, and gave a column with a generated default no default.

**Fix.** `written_by_devices` and `generated`, and one method for each question: `is_plain_table`, `has_default`, `defaults_to`. A new kind of relation would have been cleaner, but released clients fail on a kind that they do not know. A follower beside edges of `cd8b256e` is not told, and behaves as before.

**Tests.** `follower-deletes-devices-rows-beside-their-export`, `follower-turns-a-null-into-the-time-of-its-copy`, `follower-ends-beside-a-local-table`.
