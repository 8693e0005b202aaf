# Many refused rows hold up the export

**Found by** an independent check of the fixes to the connectors.

**How it showed.** With the database 10 ms away, 5,000 refused rows kept a good one waiting for over a minute. Nothing is lost.

**Cause.** Halving takes about eight round trips for each refused row, under the exporters' lock.

**Fix.** None yet. The halving could run in the server.

**Tests.** `refused-rows-hold-up-the-export`, which is expected to fail.
