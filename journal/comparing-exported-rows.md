# Comparing exported rows with the edges'

**The problem.** The exporter merged the spool's writes for itself. Beside programs of `cd8b256e` [that merge depends on its order](rule-for-rows.md#left), so two independent cases ended with a row that no edge had. A take-over also believed an edge that said it reached every other, which stays true for 4 s after a split.

| Option | Verdict |
|---|---|
| Spool each key's state in place of the write | A keeper's state has later writes, so rows would run ahead of their calls' adds. Edges of `cd8b256e` spool writes anyway, and states would still have to be merged. |
| Follow the table as a device does | Rows and totals would no longer change in one transaction, and closed days are only in the spool. |
| Read a key from a current edge 5 s after its write | A current edge may lack writes across a partition. To take its row would lose them. |
| Note only the keys whose write did not stand | An old edge can drop a write that stands by the new rule. |
| Compare digests of whole tables now and then | Needs no notes, but passes over every row on the core's thread. |
| **Note every written key, and read it from an edge that has the edits of all** | Chosen. |

**Not behind.** After a commit the exporter asks every edge which edits it has. Each exported write was folded, so some edge has its edit. An edge that has the union therefore has every write up to that commit, unless edits were lost meanwhile. While writes go on no edge may have the newest union, so the one before it serves too.

**Nothing lost.** The first design forgot that, and [gave up only copies](bugs/export-gave-up-its-only-copy.md). The states cannot tell a lost write from one that an old edge has dropped, and a spooled write has no dot. But a loss takes an edge that stops. So a note has the key's first commit too, and the edge's state replaces the key's own only if one exporter has seen every edge keep its run since before that. Otherwise they are merged, and a key that stays ahead keeps a note, so that its next write gives up nothing either.

**Not ahead.** The edge may have writes that are still on their way through the spools. A difference is taken only if it is the same after a whole pass, with no write to that key between. So a call's rows and adds still show together.

**A take-over** reads the tables as before, and once more under that proof. It only merges, since the destination may have the only copy of a row. So what an earlier exporter has kept wrongly stays.

The notes are rows of `driftwood_export_rows` under the complement of the table's id. A new table would need grants for backups and spares, and followers would have to learn its name. A role that may not delete there empties its notes instead, and each pass then scans them.

## Checked

The cases of the drift and of the take-over fail on `33facc9d`. In one run of 60 s, six edges took 1,252 writes of two rows each, and as many conflicting ones, through a split of 17 s and the kill of one of two exporters. PostgreSQL never showed half of a write or an earlier value, ended equal to the edges, and had no note left. The costs below are counted, and not timed.

## What it costs

- For each written key, one more upsert, one read from an edge and one delete. Exporters of tallies alone do nothing more.
- One connection to each edge after a pass in which rows were written, which is every few seconds.
- An edge that falls silent just after a pass holds up the export once, for 2 s.
- `--once` takes one more pass if a row differs, and waits 5 s in a split.

## Left

- While any edge is silent nothing is compared, and the notes grow by one for each key that is written.
- A key that is written in every pass is not corrected until it rests.
- A row of a closed day cannot be compared.
- A key whose write reaches no spool, as a clone's can, is not noted.
- A server's write to an exported table must still fit in one batch of 1 MB (`exported-device-table-refuses-a-write-of-one-megabyte`). Edges of `cd8b256e` call a larger batch malformed, and no edge knows the release of every keeper. To spool only the keys, and fetch the rows by a comparison, would part a call's rows from its adds, and lose those of closed days. The fix to try is a stamp with several batches that count together.
