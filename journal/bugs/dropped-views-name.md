# A view that took a dropped one's name broke old games

**How it showed.** A view was revoked, dropped, and declared again with a real for an integer. An old game was told that it was current, and showed `NULL`.

**Cause.** A new file was compared only with the one in force, and a device read a column of another type as its default.

**Fix.** When a file takes a view from devices, the charter keeps the columns and keys that they read. A later file that grants them a view of that name must suit
those. For views that an earlier release dropped there is no such note, so a device now gives an error for a column of another type.

**Tests.** `an_old_game_is_not_current_on_a_view_that_took_a_dropped_ones_name`; `a_view_that_devices_once_read_comes_back_to_them_only_as_they_read_it`.

**Cost.** The names of some columns stay in the charter.

**Wrong guess.** That the device could tell by itself. A view that has lost a nullable column looks just like a view in a cluster that is older than the game.
