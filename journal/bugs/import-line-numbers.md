# An import misnumbered the lines of a CSV file with CRLF

**How it showed.** A bad line 2500 was called 2499, and "Nothing after line 2000 was written" though 2001 was. If mending the file changed its line
ends, the advised `--skip` counted one row twice.

**Cause.** The number was the CSV parser's position, which is where the previous record ended: before its LF, and before any blank lines.

**Fix.** A reader in front of the parser numbers the lines, and a record gets the number of the line of its first byte. The parser's own errors
are reworded, since they quoted the same wrong number.

**Tests.** `import_misnames_the_lines_of_a_crlf_file`, `an_import_of_crlf_lines_says_where_it_really_stopped`, and
`an_import_numbers_lines_as_an_editor_does_whatever_ends_them`, which adds blank lines, CR alone, and a quoted line break.

**Cost.** One more pass over the bytes. A `--skip` that an earlier version advised for a CRLF file is one too low for this one.
