# Seal of a large ledger stops every command

**Since then:** `seal-of-a-large-ledger-stops-every-command` now passes. See [commands-that-never-ended](commands-that-never-ended.md). The rest is as it was written.

**Who found it.** An independent check of the operator's tools, at `2c0f1acd`.

**How it showed.** A ledger that has counted 160,000 keys, each the text of a UUID, loses its three disks, and is sealed as the runbook says. `ledger seal` never ends: it waits "for any edge to answer". From then on `revoke` and `rotate` fail likewise, a stolen phone goes on reading, and `status` says that all is well.

**Cause,** from reading. `draft_seal` (protocol/src/edge/ledger/loss/sealing.rs) puts the totals, and the summary's again, into the charter. `Change::post` (cli/src/cluster/change.rs) posts the whole charter that it has learned, as JSON. `amend` (edge/src/http/administer.rs) takes `CHARTER_BYTES_MAX`, 16 MB. `Change::ask` takes that refusal for silence.

**Fix.** None has been tried yet. The check proposes this: Post only what changes, and name seals by digest. Show every refusal.

**Test.** The case `seal-of-a-large-ledger-stops-every-command`, which is expected to fail.
