# A comma in a key wrote another row

**Found by** an independent check of the commands.

**How it showed.** `write delete` of ("Rock, Paper", "DE") said "Safe", and the row stayed. `write add` counted under another key.

**Cause.** Spare commas went to the last column, in two copies of the code.

**Fix.** One function, for edges and devices, reads the key as CSV if a text comes before another column. Spare commas are then an error.

**Tests.** `comma-in-a-key-writes-another-row` and `a_comma_belongs_to_a_text_only_where_that_is_certain`.

**Wrong guesses.** That quotes could count in every key. That would change the meaning of keys that were never in doubt.

**Cost.** In such keys, a last column with a comma now needs quotes too.
