# A later line of a bulk write lost to an earlier one

**Who found it.** An independent check that followed the leads of one on the commands.

**How it showed.** `write bulk` inserted 2,000 rows, and its last line deleted the first. Its edge died between the batches. The command said "Safe", and the row stayed for good.

**Cause.** The client moved to an edge that lacked the first batch, and made do with it. So the delete saw no row.

**Fix.** Each batch is prepared with the token of the earlier ones (`Client::write_in_order`), if it writes a table or a set with deletes. `import` shares that code.

**Test.** The case `later-line-of-a-bulk-write-loses-after-a-failover`.

**Cost.** If no edge in reach has the earlier batches, the command fails, and says which line to go on from.

**Not taken.** To commit in order too. A stamp carries what it replaces, so any edge may commit it.

**Wrong guesses.** That every insert needs order, which refused those to a set that only grows (`import-to-a-growing-set-needs-the-network`). That a token always opens (`import-fails-in-a-rotation`). That this also made the reported token cover every batch (`imports-token-covers-only-its-last-batch`). An independent check of the fix showed that it did not for adds (`counter-imports-token-covers-only-its-last-batch`). The command now reports the joined token, or an empty one.
