# Many refused rows hold up the export

**Found by** an independent check of the fixes to the connectors.

**How it showed.** With the database 10 ms away, 5,000 refused rows kept a good one waiting for over a minute. Nothing is lost.

**Cause.** Halving takes about eight round trips for each refused row, under the exporters' lock.

**Fix.** Once a statement is refused, the halving runs in the server, in one `DO` block for each 1,000 rows. Cells travel as hexadecimal, and are decoded only when their row is tried, since a letter outside the database's encoding would fail the whole block.

**Tests.** `refused-rows-hold-up-the-export`, which now ends in 7 s, and the three cases `export-stopped-*`.

**Cost.** To set rows aside, the exporter's role needs `plpgsql`, as it does to start. PostgreSQL's log no longer has each refusal, but `driftwood_export_refused` does.

**A regression,** found by an independent check of the fixes. Under a `statement_timeout` of a second, 1,000 refused keys of 450 bytes stopped the export: the `DO` block is one statement, and was cancelled at every try. The exporter now lifts that timeout before it sifts. The test is `refused-rows-stop-the-export-under-a-statement-timeout`. The cost is that the rest of that one transaction has no such timeout. A block still takes seconds if its keys are long.
