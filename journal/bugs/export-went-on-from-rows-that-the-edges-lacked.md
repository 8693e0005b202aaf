# The export went on from other rows than the edges had

- **Found by** independent cases: `export-drops-rows-written-after-a-restore`, `new-destination-ignores-updates-of-older-rows` and `restored-rows-of-a-phone-never-reach-the-export`.
- **How it showed.** After a take-over, safe writes to a table that devices write were called exported, and changed no row.
- **Cause.** A spool has only writes. The destination merged them into states that a restore had undone, or into none.
- **Fix.** A take-over reads those tables from a current edge before it merges any write (`exporter/reload.rs`). After a restore each key goes on from the edges' state, and one that they lack is made older than any insert. The row itself changes only by what the destination lacked, since it may be the only copy of what came after the backup.
- **Rejected.** A restore's number in each write: an update would need its whole row, and a phone that has not heard of the restore has neither.
- **Cost.** A take-over reads every such row once, and needs an edge that is current and later than `cd8b256e`.
