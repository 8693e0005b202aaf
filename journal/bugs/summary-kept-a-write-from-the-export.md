# A seal's summary kept a write from the export

An independent check of the operator's tools found it: `export-misses-a-phones-write-after-a-seal`. A phone handed over a write after its ledger had lost every spool and been sealed. It was told "folded", and billing never had it.

A sealed book takes its summary's marks as folded, so it dropped the batch as a repeat. But a summary has totals, and no spool.

A sealed keeper now spools such updates when it first sees them, and sends them to its mates. A carrier that only names the batch is asked for it. The destination's marks skip what was exported before. The case is the test.

Cost: a small record for each writer that sends such a batch.
