# One large row kept a whole view from phones

**How it showed.** A view had `UPPER` of three texts of 7 MB. Every sync then failed, as its reply passed 17 MB.

**Cause.** Stored values travel one by one, but computed ones stay in their row, and a piece never splits a row. The device took no reply beyond twice the size of a
piece.

**Fix.** The device allows a reply 512 MB more for such a row. An edge holds the row three times, so one of 1 GiB cannot send more.

**Tests.** `one_large_row_does_not_keep_a_view_from_phones`.

**Cost.** Such a piece was not resumed if it was cut, until [a later fix](cut-reply-fetched-again.md).

**Wrong guess.** That `UPPER` could give `NULL` beyond 1 MiB, as `||` does. That would change the types of existing views, and so the ids of their versions.
