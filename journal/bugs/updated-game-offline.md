# An updated game showed an empty view until its next sync

**How it showed.** A new file added `cap` to `ads`. The new game opened its old folder offline, and listed no ad, with no error.

**Cause.** A column that the held rows lacked, and that could not be null, hid every row.

**Fix.** If the game's view only adds columns, and needs the same state, the device works it out by the game's definition. That is so of `cap`, which phones hold
anyway. Otherwise the value is not on the device, and a read is an error that names the column. The plan of `apply` warns of that.

A sync is not current while a view cannot be read for that reason, so the device tries another edge. Our first fix missed that, and the simulator skipped such games until an independent check objected.

**Tests.** `updated_game_shows_no_ads_offline`; `a_new_game_is_not_current_at_an_edge_whose_rows_cannot_fill_its_view`; `an_updated_game_is_told_of_a_column_that_its_rows_cannot_fill`;
`the_plan_warns_of_a_column_that_a_new_game_cannot_fill_offline`.

**Cost.** None.
