# A write's read token covered only 64 of its keys

**How it showed.** A stamp with 65 adds was committed at an edge that was cut off from its ledger. A read of the last key, with the write's token, did not have the add.

**Cause.** The token listed the totals that its edge did not show yet, and dropped all after the 64th.

**Fix.** If they do not fit, it names the batch. An edge that is brought such a token asks the batch's keepers, which send their totals once they have counted it (`clients/reach.rs`). Keys of over 8 KB in all do not fit either.

**Tests.** The case `token_of_a_wide_write`, and `the_token_of_a_wide_write_is_honoured_only_with_all_its_keys`.

**Cost.** One round trip to a keeper, for the first read with such a token at each edge. If the ledger is sealed, the token is never honoured, since its marks no longer prove a count.
