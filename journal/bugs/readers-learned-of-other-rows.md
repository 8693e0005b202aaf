# Readers learned of rows and counts that were not theirs

**Who found them.** An independent check of access, at `2c0f1acd`.

| Case | Cause | Fix |
|---|---|---|
| `any-token-reads-exact-counts-by-sync` | A lookup starts only if the named sum reaches the next alarm, and a client can make every lookup fail. So one bit of the reply compared any number with any exact count. | Cells that the caller may not read are dropped. For the rest, the bit is paced on a check's account. Beyond that credit every cell is looked up, so the bit says nothing. |
| `phone-reads-a-value-of-another-slice` | A sliced view kept one bound for a key: the greatest that any slice's limit called for. | A key has a slot for each limit, and a row points to its own. |
| `new-phone-is-sent-counts-of-withdrawn-rows` | A feed's bounds only rose. | When a key loses a row, its bound falls to what the other rows need, or goes. Devices keep the greater, as after an edge's restart. |
| `pack-gives-a-new-reader-a-withdrawn-row` | A pack was named until its tail grew, and a removal adds only a few bytes. | A view's packs are retired when a role gains it, and 30 s after a row has left. |
| `revoked-table-still-reaches-phones` | A grant that sends unmatched rows passed if the old file had it, though there the role could read the table. | It is spared only for variables that were hidden before too. |
| `product-of-two-slices-ignores-the-membership` | Only the unsliced sides of a product counted as unmatched. | So does any side beside a sliced one, and a new file must ask for that. |

**Tests.** Those cases, `unreflected_updates_probe_no_count_of_another_slice_and_its_own_only_slowly` and `a_pack_is_retired_half_a_minute_after_a_row_has_left_and_not_otherwise`.

**Rejected.** To let the bit depend only on the bound that is sent: any sum may then reach the next quarter, so every return that was cut short would need a keeper.
To round each count when a slice is answered: that hashes every bound in every sync. To retire a pack at the first removal: every edit removes a row, so a pack would hardly ever be used twice.

**Cost.** A busy view's packs are made again at least every 30 s, and caches fetch each anew. A sliced view has a slot for each pair of key and limit.

**Left.** For those 30 s, a new device of a role that could read the row is still given its bytes. A product of two slices that is in force goes on sending each side.
