# A listener on a huge product would have used up the game's memory

**How it showed.** By reading: a listener starts with all the rows, and a product is held as its sides. 40,000 by 12,000 would be copied out as 480,000,000 rows. So
would `rows`, and one large change.

**Cause.** Nothing bounded the copy.

**Fix.** Over a million rows of a product at once are an error, which says to read by key or in pages. A larger change becomes a reset. The listener recovers when
the product shrinks.

**Tests.** `a_product_too_large_to_copy_is_read_in_parts_and_gives_its_listener_an_error`. It was at first not run without the fix. It has since been seen to fail without each of the
three bounds: on a listener's first rows, on a change, and on `rows`.

**Cost.** Such a product cannot be listened to. Listen to its sides.
