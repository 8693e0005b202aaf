# Six small wrong answers

**How it showed.** A phone that read by a key of the wrong type, or after a row outside its key, got nothing. An update of no columns was safe on a row that did not
exist. A threshold of `at_least: 0` on an unwritten counter gave no row. `search=1.0` missed the real 1.0. 2^53 + 1 was rounded into a real. The least integer modulo
−1 was `NULL`.

**Cause.** Each was a case that nobody had checked.

**Fix.** The reads, the update and the rounding are errors. The threshold gives the row with 0, a search sees a number as JSON shows it, and the remainder is 0. A
large double may still be written as JavaScript writes it, with zeros at its end.

**Tests.** `a_phone_that_reads_by_key_gets_its_rows_or_an_error`, `each_mistake_in_an_edit_is_named`, `a_threshold_that_an_unwritten_counter_meets_gives_its_row`,
`a_real_is_found_as_it_is_shown_and_no_integer_is_rounded_into_one`, `arithmetic_without_an_answer_is_null`. They were at first not run without the fixes. Each fix has since been
undone alone, the three checks of a phone's reads one by one, and its test failed.

**Cost.** A phone that holds a row with that remainder keeps the `NULL` until the row is written again.
