# `check` and `apply` passed mistakes in silence

**How it showed.** `1_000` was read as 1 with an alias, and so were `2e` and `ISNULL`; `0x10` was bytes. A phone's role that was granted a table became a server's
role. A filter that made a column `NOT NULL` could not be taken off again, though the documents said so.

**Cause.** The tokenizer ends a number at any letter. The kind of a role, and the narrowing of a view, were worked out and never shown.

**Fix.** A new file is refused for those spellings. A stored one compiles as it did, since edges and phones compile theirs at each start. `check` lists the roles of
each kind, and warns of one with both a table and limits. The plan warns of a change that cannot be undone.

**Tests.** `a_number_with_underscores_is_read_whole_or_refused`, `check_says_that_a_device_cannot_use_a_grant_on_a_table`,
`a_filter_that_was_added_to_a_view_can_be_taken_off_again`; `what_was_misread_is_refused_in_a_new_file_and_still_compiles`.

**Cost.** None.
