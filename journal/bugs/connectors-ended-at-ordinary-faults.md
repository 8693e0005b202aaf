# Connectors ended, or looped, at ordinary faults

**Found by** independent checks of the connectors. Each row's first column is its test.

The cause was the same throughout: something that was read once, or from one edge, was taken to hold for good.

| Case | How it showed | Fix |
|---|---|---|
| `follower-loops-while-edge-0-hangs`, `connectors-never-get-past-three-silent-edges` | Each try began at edge 0, and gave up before it reached a live one. | After a failure, the next try begins at a random edge. |
| `follower-ends-at-an-edge-with-the-old-file` | One cut-off edge's word that a table does not fit ended the follower. | It ends only after a try from every edge. |
| `spare-follower-ends-when-it-should-take-over` | A spare used the token from before it stood by. | It reads the profile once it has the lease. |
| `spare-with-reset-brings-back-a-deleted-row` | A spare applied `--reset` long after, and forgot the working follower's writes. | It does not if another follower has been current since its start. |
| `export-ends-during-a-failover` | A standby that was not yet promoted ended the exporter. | Both connectors wait for it. They also try again after a `lock_timeout`. |
| `export-loses-its-tables-to-the-followers-schema` | The follower's new schema hid the export's tables from a role named `driftwood`. | An export that began before that schema stays where it is. |
| `webhook-never-sees-a-new-ca` | A sender read the system's CAs once. | It reads them again after a failure. |

**Wrong guess:** that a spare should drop `--reset` as soon as it stands by. After a restore, the follower that holds the lease may be the one that is stuck.

**Cost.** A table that fits nowhere takes one short session for each edge before the follower ends. A connector that is pointed at a standby by mistake says so and waits, where it used to end.

**An independent check of the fix** showed that an exporter believed one random edge that the file exports nothing (`export-ends-at-an-edge-with-the-old-file`). It now asks the others. A spare with `--reset` still forgot an unfinished first copy (`spare-with-reset-forgets-a-first-copy`), which [is fixed](follower-forgot-its-last-writes.md).
