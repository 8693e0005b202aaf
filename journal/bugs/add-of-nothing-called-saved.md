# An add of 0 was called saved

**How it showed.** `driftwood device add --amount 0` printed "Saved 1 on this device, 0 in all". A script that summed `written` then disagreed with `saved` and `safe`.

**Cause.** The command counted the keys that it was given. The device makes no update of an add of 0, or of the removal of a key that it has never seen.

**Fix.** It reports by how much the device's own count has risen, and says how many writes changed nothing.

**Test.** `an_add_of_nothing_is_not_called_saved`.
