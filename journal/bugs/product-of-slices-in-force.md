# A product of slices in a file in force sent each side

**Who found it.** An independent check of access, at `2c0f1acd`. [Its fix](readers-learned-of-other-rows.md) refused only new files.

**Fix.** For a role whose grant does not say `WITH UNMATCHED ROWS`, a slice has no members while a side without which the view has no row is empty. A preview follows the same rule.

**Test.** `no_side_of_a_product_is_sent_beside_an_empty_slice`.

**What failed.** Doing so for every role. The random slices found that rows then enter with no new dot, which costs a device a second download. Only the grants that leak pay that now.
The next match under `NOT EXISTS` also has no new dot, so an edge now sends any row that was born since the device last synced with it. `view-with-not-exists-goes-wrong-as-matches-come-and-go` plays that.

**Rejected.** To stop serving every grant that lacks the phrase, which would also close the rows of a revoked table. The phrase is no part of a file's digest, so applying the file with it would change nothing, and the view would stay dark.
