# Lone edge on a new port cannot be backed up

**Since then:** `lone-edge-on-a-new-port-cannot-be-backed-up` now passes. See [commands-that-never-ended](commands-that-never-ended.md). The rest is as it was written.

**Who found it.** An independent check of the operator's tools, at `2c0f1acd`.

**How it showed.** An edge that runs alone is started again with another --listen. It renews operator.toml, and `status` is well. But `backup` and `revoke` go to the first run's address and fail, and `token --save` writes a profile with that dead address.

**Cause,** from reading. `Seat::alone` and `redirect_operator` (edge/src/server/seat.rs) put the new address only in operator.toml. `ClusterFolder::profile` reads cluster.toml.

**Fix.** None has been tried yet. The check proposes this: Record the address in cluster.toml too.

**Test.** The case `lone-edge-on-a-new-port-cannot-be-backed-up`, which is expected to fail.
