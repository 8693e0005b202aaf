# A follower kept an old key, and an old composite value

**Found by** an independent check of the connectors.

**How it showed.** An updated key of a partitioned table left both rows in the cluster. And after `ALTER TYPE … DROP ATTRIBUTE`, the cluster went on showing the dropped values.

**Cause.** The follower read the catalog of the published table alone. But each partition logs old keys by its own replica identity, and a composite type changes rows without touching their table.

**Fix.** If a partition's identity lacks a column of the key, each change has the table compared whole. A table's revision includes the attributes of each composite type that it holds, through arrays, domains and ranges too.

**Tests.** The cases `follower-keeps-old-key-of-a-partitioned-table` and `follower-misses-a-changed-composite-type`.

**Cost.** Whole comparisons for such a table, until its partitions are given the identity. The query of the catalog, which each round runs, takes 2.9 ms where it took 1.3, in a database of 1,500 tables.
