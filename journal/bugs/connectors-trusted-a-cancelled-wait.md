# Connectors trusted a commit whose wait was cancelled

**Found by** an independent check of the clients and connectors.

**How it showed.** A synchronous standby was away, and a watchdog cancelled the waiting commits. Edges dropped counts that the failover then lost. A follower reported its marker as flushed, which confirmed other sessions' commits.

**Cause.** PostgreSQL ends such a commit with success and a warning, and nothing read warnings.

**Fix.** The shared connection turns that warning into a transient error. It goes by the routine that raised it: the text is translated, the SQLSTATE is that of any warning, and a user's trigger may warn too. A follower also waits for the standbys before it settles logged writes.

**Tests.** `export-loses-a-commit-whose-wait-was-cancelled`, `follower-confirms-commits-after-a-cancelled-wait`.

**Cost.** One more commit at a follower's start.
