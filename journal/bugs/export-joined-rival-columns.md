# The export joined the columns of rival files

- **Found by** independent cases: `rival-table-empties-its-export-in-silence` and `rival-columns-stop-the-whole-export-for-good`. `export-keeps-the-columns-of-an-overruled-file` came with the fix.
- **How it showed.** After two files were applied apart, a table stayed empty, or the exporter ended at every start.
- **Cause.** It showed rows by the vocabulary, which has the columns of all files.
- **Fix.** It shows them by the file in force (`exporter/schema.rs`), and the destination follows if that changes sides (`exporter/columns.rs`). An edge's list has no version numbers, and needs none: a file stands until another has all its columns, so an edge that has neither is behind.
- **Cost.** If the required columns change, every row is written again. To relax or rename a column, the role must own the table.
