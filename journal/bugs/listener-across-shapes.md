# A listener got corrupt rows when its view became a product, or stopped being one

**How it showed.** After `apply`, a deleted row stayed in a listener's list, or removed rows had one column of three, or the library panicked. C and C# index a
change by the view's width, and `DriftwoodRows` did not check that each row has it. So by that code a narrow row made them read beyond the buffer.

**Cause.** Changes are noted for each factor of a product. Those noted under the old factors were put together with the new view's layout.

**Fix.** A watch remembers the factors that it last reported. If they differ, the step reports a break, and listeners are given a reset. So is a view that is
suspended or resumed.

The rows for C now assert their width.

**Tests.** `a_listener_keeps_the_right_rows_when_a_product_view_changes`.

**Cost.** One reset in place of a difference, at such a change.
