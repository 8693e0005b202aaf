# A file that passed the check of its joins could still use up an edge's memory

**How it showed.** A view that joined 10,000 pairs, and gave each a text of 20 KB, passed with 200 MB. So did any number of views of 80 MB each.

**Cause.** A row's weight left out its text, since stored text is shared. Computed text is a copy for each row, and needs no join to be large. And each view was checked alone.

**Fix.** A *meter* stands before each operator that keeps computed text: a map, a gate, and the keys of a join or a lookup. It finds the text's length without building it, and beyond its room it is suspended
as a join is (`operators/meter.rs`). The check of a new file also adds up all the views that are out of proportion to their data, old ones included, and allows them 160 MB together.

**Tests.** `text_that_a_view_computes_for_each_pair_is_counted`, `computed_text_is_counted_wherever_it_is_kept_and_shared_text_is_not`,
`a_view_whose_text_outgrows_its_room_is_suspended_until_it_fits_again`, `views_that_each_fit_are_refused_for_what_they_take_together_even_if_added_one_by_one`.

**Cost.** A view that computes text keeps the rows that it computes it from, and is derived once more at `apply`. A file with a new large view has its old views derived for the check too. Neither was measured.

Views that grow later were still bounded one by one, until [a later fix](views-that-grow-together.md).

**Wrong guess,** not built. Charging the join for the text above it. Views share joins, so one view's text would suspend another.
