# Commands left out what was at risk

**Found by** independent checks of the clients and of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An import stopped, and said where to go on. Lines before that were only saved, at the edge that was lost. | Only the successful ending reported the least state. | Every ending names the lines that are only saved, and their edges. | `resumed-import-is-safe-without-its-saved-lines` |
| `--json` called a write to a closed day safe, and nothing more. | `expired` was only in the text. | It is in both. | `json-report-of-a-write-hides-that-it-expired` |
| `retire` said that a disk may be erased, and `restore --merge` needed it. | The log of a restore does not move with a ledger. | Until `finish-restore`, it says to keep the disk. To copy the log with the book was not tried, so wiping a ledger's keepers one by one still loses the log. | `retire-lets-a-restores-log-be-erased` |
| `watch` ended when its edge died after a rotation of the seal key. | Its cursor had a read token under the dropped key, and it began afresh only for other errors. | It begins afresh, and says that the rows may be older. A stream of the Rust client or of a browser still ends with `invalid`. | `watch-ends-at-its-first-reconnection-after-a-rotation` |
| `2027-01-31 +09:00` was imported as nine in the morning, UTC. | `u16::from_str` takes a sign. | An hour has none. | `import-reads-a-days-offset-as-its-hour` |
