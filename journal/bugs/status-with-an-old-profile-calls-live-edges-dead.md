# Status with an old profile calls live edges dead

**Since then:** `status-with-an-old-profile-calls-live-edges-dead` now passes. See [status-was-well-without-evidence](status-was-well-without-evidence.md). The rest is as it was written.

**Who found it.** An independent check of the operator's tools, at `2c0f1acd`.

**How it showed.** A monitoring job has a copy of operator.toml, and the nightly backup a copy of the cluster's folder. The cluster grows from three edges to six, all well. With the copies, `status` says that no keeper of ledger 1 answers, and advises to replace them. It never asked them. `backup` fails every time.

**Cause,** from reading. `survey::take` asks the profile's seats, but judges by the charter's layout, so `copies::ledgers` calls the unasked ones down. `backup` brings its folder up to date only after it has succeeded.

**Fix.** None has been tried yet. The check proposes this: Ask the edges of the charter's roster.

**Test.** The case `status-with-an-old-profile-calls-live-edges-dead`, which is expected to fail.
