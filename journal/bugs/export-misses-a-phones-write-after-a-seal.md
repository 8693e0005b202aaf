# Export misses a phone's write after a seal

**Since then:** `export-misses-a-phones-write-after-a-seal` now passes. See [summary-kept-a-write-from-the-export](summary-kept-a-write-from-the-export.md). The rest is as it was written.

**Who found it.** An independent check of the operator's tools, at `2c0f1acd`.

**How it showed.** While the exporter is away, a phone bills 7, is told "safe", and goes offline still holding that write. Its ledger loses all three disks, and is sealed. The phone returns and hands the write over. It is told that all is folded and nothing in doubt, and lets go of the last copy. The export never gets the 7, and the tally is `export = 'only'`, so they are nowhere.

**Cause,** from reading. `Book::take_summary` (ledger/loss/sealing.rs) makes the summary's marks folded. `spool_adopted` spools only what is pending at that moment. A batch that comes later is covered by the marks and dropped as a repeat, though no spool has it. A phone that returned *before* the seal was exported rightly.

**Fix.** None has been tried yet. The check proposes this: Have a sealed book spool each batch that only its summary covers. The destination's marks already stop a double count.

**Test.** The case `export-misses-a-phones-write-after-a-seal`, which is expected to fail.
