# Export stopped by a day without a partition

**Who found it.** An independent check of the clients and connectors, at `2c0f1acd`.

**How it showed.** The operator has made the export's table beforehand, with partitions for the years 2020 to 2099, as the guide allows. One phone, whose clock has gone back to 2001, counts one impression. Every exporter now ends with "no partition of relation", and nobody's later impressions are billed, in any tally, until an operator alters the table.

**Cause,** from reading. as in `export-stopped-for-good-by-a-phones-key`: one refused row fails the round for all tallies (`Sink::commit`), and stays at the head of the spool. This is a second trigger, which a check of the encoding will not cure. Nothing is lost.

**Fix.** None has been tried yet. The check proposes this: put refused rows aside in a table, in the same transaction. Or refuse a partitioned table without a default partition at the start.

**Test.** The case `export-stopped-by-a-day-without-a-partition`, which is expected to fail.
