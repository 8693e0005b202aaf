# Connectors waited, or started again, for ever

**Found by** an independent check of the clients and connectors.

**How it showed.** After a failover from a frozen primary, all stayed in their queries. A follower lost its lease in a slow scan, and its stream while it read a slow cluster. An exporter tried only retired edges, or ended at one that had missed its grant.

**Cause.** The library's blocking client gives its caller no turn while a query runs. Reports on the stream began only after the cluster was read. The exporter asked the profile's edges once, and believed the first refusal.

**Fix.** `Connection` wraps the library's asynchronous client. Every 10 s of a wait it asks the primary at its address whether that has the session, and a scan renews the lease meanwhile. A deadline was rejected, since a scan, a lock or a standby may rightly take any time. Reports begin with the stream. The exporter asks the profile's edges again after 5 s without a page, and believes a refusal only from all that answer.

**Tests.** `connectors-wait-for-ever-at-a-frozen-primary`, `follower-never-ends-a-slow-scan`, `follower-never-starts-if-the-cluster-is-slow-to-read`, `exporter-misses-a-move-while-its-database-is-away`, `export-ends-at-an-edge-without-its-grant`.

**Cost.** One short connection for each 10 s of a slow query.
