# New edge lacks a good seal key

**Since then:** `new-edge-lacks-a-good-seal-key` now passes. See [commands-that-never-ended](commands-that-never-ended.md). The rest is as it was written.

**Who found it.** An independent check of the operator's tools, at `2c0f1acd`.

**How it showed.** The seal key is rotated from one copy of the cluster's folder, and later from another, with no --finish. Then an edge is added. A server commits again a stamp from between the rotations, whose reply it lost. Three edges say "safe". The new one says 400, "this cluster made no such stamp for this caller; prepare the write again". The server does so, and its add of 20 counts as 40.

**Cause,** from reading. The second folder never gets the first rotation's secret, so `issue` leaves it out. `fetch_seal_keys` (edge/src/links/seal_keys.rs) runs only while the *sealing* key is missing (`Keys::new`, keyring.rs).

**Fix.** None has been tried yet. The check proposes this: Fetch every key that the charter names. While one is missing, answer `catching_up` to a stamp that does not open.

**Test.** The case `new-edge-lacks-a-good-seal-key`, which is expected to fail.
