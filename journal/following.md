# Following PostgreSQL

A catalog that lives in PostgreSQL could reach a cluster only by `import`, so a campaign that was deleted there stayed live. A follower must lose nothing and bring nothing back, through kills of itself, the database and edges.

## Replay the changes, or read the rows again

| | Replay each transaction | Take only keys from the stream |
|---|---|---|
| A slot's position goes back after a crash | Must be skipped by an exact position, kept elsewhere | Rows are read again, to no effect |
| A key is updated beside a large unchanged value | The value must be fetched from an edge | No special case |
| Truncation, the first copy, a new table, a huge transaction | Four mechanisms | One: compare the whole table |
| `ALTER COLUMN … USING`, a detached partition | Not in the stream | The same comparison, when the catalog changes |
| A value that does not fit | Stays in the WAL, and blocks the slot | Correct the row |
| Cost to the primary | Decoding | Also a lookup for each changed key |

Only the second was built, so this is reasoning and not a measurement. It skips short-lived states, which a catalog does not need.

Each round takes a snapshot, emits a marker, and reads the stream up to the marker. It then has the keys of every transaction that the snapshot shows. With the snapshot taken last, it could show half of a later one.

Since a comparison is always right, the slot can be temporary, and no position is kept. A forgotten follower cannot fill the primary's disk, and a failover needs no slot. The price is the restart: 0.4 s for 40,000 rows, and 10 s for a million.
A new slot also waits for open transactions, so the follower polls until then. If tables of many millions of rows matter, a lasting slot would spare PostgreSQL that scan, though the cluster's side would still have to be read.

## One order of writes

A delete removes only what its edge has seen. So a write that a dead follower left on a dead edge must be known to the next follower. Each stamp is logged in PostgreSQL before it is committed, on the connection that holds the followers' lock.
The next holder commits the last two again. Keeping the log in the cluster would not do: a table cannot refuse a follower that has been replaced.

**A wrong guess:** that read tokens, as they were, would chain the writes. A token stands for all that its edge had, and a write's token for all that the *preparing* edge had. If that includes somebody else's unsafe edit, and the disk is then lost, no edge ever reaches it.
A test of just that left the follower waiting for good. Now `commit` takes a token too, and a safe reply then stands for what the committing edge has. A new follower trusts only the token from before a write that became safe.

## Libraries

`rust-postgres` has no replication mode. Polling `pg_logical_slot_get_binary_changes` with it would decode again from the slot's restart point at each call. So `pgwire-replication` carries the stream, and only `pgoutput`'s row messages are decoded here.
It brings its own TLS code, which trusts Mozilla's roots and not the system's when no `sslrootcert` is given. It was [later replaced](bugs/follower-became-the-synchronous-standby.md).

## Checks

Six planted bugs are each caught. One survived at first: a follower that forgot its read token also said `retrying`, for another reason, so the test now asks for the cause.
The test that kills everything also passed three other seeds at five times its length. Failover to a standby, and versions other than 15, were not tried.

[The figures](../docs/reference/performance.md#following-postgresql) meet the target of 2 s at p99 on five edges. Nothing was tuned. Bulk is written one batch at a time, at 10,000 to 28,000 rows a second with everything on two cores, and small changes wait behind it.
