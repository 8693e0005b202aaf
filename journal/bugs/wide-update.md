# One update of a wide row stopped its edge for half a minute

**How it showed.** An update of all 1,000 columns of one row took 33 s, on the thread that serves everything.

**Cause.** For each column the draft applied all the earlier ones again, and each application rebuilt the row and searched its heading for each stamp. The merge then
told every view of each column apart.

**Fix.** The draft looks only at the cell that it writes. A merge applies all of a row's cells at once, as one transition. Headings and stamps are searched by
bisection.

**Tests.** `one_update_of_a_wide_row_leaves_the_edge_serving`.

**Cost.** A sorted index for each heading, which rows share.
