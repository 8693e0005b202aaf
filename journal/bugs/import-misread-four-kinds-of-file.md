# Import stored other values than the file meant

**Found by** independent checks of the commands.

**How it showed.** PostgreSQL's `\n` was stored as two characters. A second header behind a byte order mark became a row. Numbers above the header of a one-column file were dropped with a note. 7.0000000000000001 became 7.

**Cause.** Each test had an exception: only `\N` was suspected, only unquoted and unmarked headers were compared, a row needed two fields, and a JSON number was judged after it had become a double.

**Fix.** Each is refused at its line. A backslash that is text needs quotes or `--plain-backslashes`, and `export` writes the quotes. JSON has one path, which judges digits.

**Tests.** `import-misreads-escapes`, `import-stores-a-second-header-as-a-row`, `import-drops-rows-above-a-header-of-one-column` and `import-rounds-a-fraction-in-json`.

**Wrong guesses.** That JSON could share CSV's rule for integers. That refuses `1e3`, since a spreadsheet may have rounded it, and JSON has always taken it.

**Cost.** Some files that were read rightly by luck now need an option or an edit, as the changelog says. Each JSON value is parsed twice.
