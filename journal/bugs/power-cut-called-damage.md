# A power cut in a large write was called damage

**Who found it.** An independent check of storage and memory.

**How it showed.** A lone edge lost power during a write that had outgrown SQLite's cache. It refused to start, said that its latest commits were lost, and advised a restore. Every synced byte was intact. In one story a second start worked, and in the other none did.

**Cause.** Twice, the check of SQLite's log took for evidence what no checksum covered.

- It read the commit flag of a frame that was not sound. A frame's header can lie across two sectors, so the flag may be from the log's last round.
- It searched the unfinished frames for the redo log's base, as raw bytes. A spilled page has the head, which after one logged commit names that base as its predecessor.

**Fix** (`store/src/log.rs`). Only a sound frame ends a commit. Heads are decoded, and must fit their checksums. Each commit of the database now has a number, in its [manifest](old-parts-served-as-whole.md). A manifest beyond the log's end proves a loss only if it is two ahead of the database, or one ahead and known to have been synced. So a torn header of the log is no longer reported either, which [an earlier fix](zeroed-log-header.md) had accepted as its cost.

Reading this showed one more fault. Damage that was reported only after the database had opened was gone at the next start, since closing drops the log. A lone edge without its witness, under a supervisor, then served what was left. The log is now kept, so an edge refuses each start, and a device cuts it.

**Tests.** The cases `power-cut-in-a-large-write-locks-the-folder` and `power-cut-in-a-large-write-is-called-damage`. `store/tests/store/power_cuts.rs` tries every subset of a small commit's sectors in both logs, each tear of a large commit's frame headers, and spilled writes after up to two logged commits. All are on logs that have been used before, or with a cache that overflows.

**Cost.** A start decodes the cells of the log's leftover frames. In a log that `2c0f1acd` wrote, there are no manifests, so damage to its header, or to the last frame of its last commit but one, needs the witness to be found.

**Wrong guesses.** That comparing with the database's head would do, with no number: frames of a transaction that was rolled back can hold any older head. And that the store's own entries are always a leaf's first two, which a test with other keys disproved. An independent check of the fix found three more. To remember the loss in the witness lasted only until the next reboot (`damaged-log-is-served-after-a-second-reboot`). To find heads only through a page's own header missed a flipped bit in that header (`one-bit-under-the-redo-log-drops-it-in-silence`). And to need a manifest for the redo log's base missed damage in a log of `2c0f1acd`.
