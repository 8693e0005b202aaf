# The follower copied other rows than PostgreSQL had

**Found by** an independent check of the clients and connectors.

**How it showed.** A table in the schema `driftwood` was skipped. A new partition came with rows that were deleted before it was attached. A `real` was rounded. A column that was no longer published became null. A table that was swapped for another stayed as it was, and was called current.

**Cause.** The whole schema was left out. A query reads the latest partitions in its old snapshot. A `real`'s shortest text was read as a double. A row that is inserted anew had only the published columns. A dropped table looked like one that was taken out of the publication.

**Fix.** Only the follower's two tables are left out. A scan keeps to the partitions that its snapshot has. A `real` is widened. Unpublished values are remembered. The tables' OIDs are noted in PostgreSQL, and `current_as_of` stands still while an unpublished table has the name of a dropped one. To end there would have stopped a migration that publishes in a second step. The note is a row of `follower_writes`, since a new table would need grants.

**Tests.** `follower-skips-a-table-in-its-own-schema`, `follower-shows-deleted-rows-of-a-new-partition`, `follower-rounds-a-real`, `follower-wipes-a-column-that-is-no-longer-published`, `follower-calls-a-swapped-table-current`.

**Cost.** Rows with a `real` are written once more. Unpublished values take memory.
