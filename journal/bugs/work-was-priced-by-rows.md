# Work was priced by rows, and cost by bytes

**Who found them.** An independent check of guards and stress, at `cd8b256e`, with edges capped at 1 GiB.

| Case | Cause | Fix |
|---|---|---|
| `one-upload-kills-every-keeper-again-after-each-restart`, `saved-batch-of-a-repeated-row-stops-upgraded-edges` | One bit names a row write of 96 KB, and a keeper decoded a copy for each bit. | A cell is decoded once. A client's batch may come to 64 MB when unpacked, which bounds all other work for each update. |
| `one-check-of-a-repeated-row-freezes-an-edge` | The same in a check, before any right was tested. | Rights are tested on the key. Claims of one key are joined, and decoded once. |
| `one-token-takes-every-place-for-streams` | A request's place was given back with the reply's headers. | A ninth stream ends the subject's oldest. At first a stream kept its request's place, and an independent check found that eight dead ones then shut out their subject's syncs (`dead-streams-shut-their-subject-out`). |
| `long-column-name-in-a-query-exhausts-memory` | Each row repeats the names, and only values counted. | Names count. |
| `query-of-a-wide-product-exhausts-memory`, `streams-of-a-device-table-each-copy-it` | Rows of products and of device tables were built on the core's thread, and priced as pointers. | A `Snapshot` holds only pointers. Rows are built as it is read, from the request's `Budget`. |
| `why-copies-a-device-row-for-each-path` | `why` counted 16 bytes a value. | It has the same `Budget`, and the same prices for expressions. |
| `read-of-one-deleted-row-passes-over-all-the-others` | A walk ended only at a live row. | It ends with its prefix, and deleted keys cost steps. |
| `one-query-with-like-holds-every-query-for-a-minute` | Text that was built inside an expression was free, and `LIKE` was one pass. | Each part that builds or matches text is priced. |
| `waiting-thresholds-rebuild-their-slices-at-each-commit` | Only a stream kept a slice open. | A waiter holds its slice, within the bound on watched ones. |
| `one-phones-rows-under-not-exists-stall-an-edge` | `NOT EXISTS` was a left join, and its right side was narrowed by another join. Each built every pair. | A semi-join keeps each row's least partner. An anti-join alone took the stall from 6 s to 3.7 s, since the edge also publishes the narrowed side. |
| `small-update-of-many-large-rows-exhausts-memory` | The edit was built before its size was tested. | The limit is tested as each row is read. |
| `why-prints-a-phones-escape-codes` | Only tables were cleaned. | All that the command prints is. |

**Tests.** Those cases, and `a_query_that_would_take_too_much_is_refused`. `some-request-harms-an-edge-or-passes-its-rights` plays every route and every part of a sync. It found nothing new, and most of its syncs are refused as malformed.

**Rejected.** To refuse a batch that names a row twice: one that is on a disk must be worked through anyway, and a bound on unpacked bytes needs no SQL file.
To bound a column's name at 63 bytes: 1,600 such names over 600 rows cost as much, and queries with longer ones worked. A deadline for queries: one replica would refuse what another answers.
To charge a stream for its decoded copy: two listeners of a 40 MB table would have filled the buffers. With pointers, forty take 3 MB.

**Left.** A view that merges by dots must send every pair, since a derivation may go only when a dot dies. So only views of device tables, which are verified by checksums, are published with one partner, and only if claims read no column of the left side beyond the key.

**Cost.** A query of a device table that keeps over 160 MB of its columns is refused, as documented. Columns that it does not read are dropped. A return pays one pass over a batch's groups.
