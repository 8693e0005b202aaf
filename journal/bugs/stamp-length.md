# The length of a stamp told a writer the total

**How it showed.** A role that may only write a counter found its exact value with 15 prepared writes.

**Cause.** Stamps and read tokens hold totals as varints, and sealing does not hide a length. A stamp for a set also holds the key's next length, among its batch's amounts.

**Fix.** Both end in as many zeros as their totals and amounts fall short of the longest. Older ones, which have none, still decode.

**Tests.** The case `stamp_length`, and `a_stamp_is_as_long_whatever_the_length_of_its_key_in_a_set`.

**Cost.** Up to 9 bytes for each total, and 13 for each update in a stamp.
