# A view with large values could not be paged

**How it showed.** An export of a union with payloads of 200 KB stopped after 21 of 30 rows: the edge refused its own `next` as too large.

**Cause.** `next` was the last row's key, which for a union or a product is the whole row.

**Fix.** `next` has the first 1 KB of each side, and a hash of the whole, by which the row is found again. Short keys are written as before.

**Tests.** `a_view_with_large_values_can_be_read_to_its_end`; `pages_add_up_to_the_whole_though_large_values_differ_only_at_their_ends`.

**Cost.** Rows that agree in their first 1 KB are scanned for each page. If the last row of a page has gone, those before it among them are given again, and none is
missed.
