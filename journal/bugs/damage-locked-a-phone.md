# Damage locked a phone, or went unnoticed while it ran

Independent checks found these (K23 to K25).

| Test | Cause | Fix | Cost |
|---|---|---|---|
| `phone-overwritten-in-place-goes-on-saving-writes` | Only the files' identities were checked | Before a transaction the device compares both files' headers with those that it left. If they differ it closes without a checkpoint, and opens again | Four small reads and two opens for each write |
| `damage-to-both-storage-versions-locks-a-phone` | Beside an unsound copy the number was believed | Then the records tell the version, and a sound spare of this release shows that the folder is no later one's | None |
| `damaged-database-and-spare-strand-a-phones-writes` | The pages do not name their ledger or subject | `driftwood.outbox` also has the record, as of its last renewal, which each new writer causes | About 100 bytes, and an fsync at each open and each new writer |

Subscriptions are lost with the spare. A first attempt stored that record in the database, among the pages. It kept 40 writers that were long folded, and two tests showed that.
