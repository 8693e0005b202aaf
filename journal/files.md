# Files that other programs wrote

**The problem.** An unclosed quote swallowed the rest of a CSV file, and the import said "Wrote 1 row. Safe". PostgreSQL's `NULL` text became empty text.
Its `t` and `\x0aff` were refused, as were most files from spreadsheets. Three SQL forms were known to mean something else than in PostgreSQL.

## CSV

| Option | Outcome |
|---|---|
| Keep the `csv` crate | It does not say whether a field was quoted, and it takes the end of the file for a closing quote. We already wrapped its input to count lines. Both faults would have needed a second pass over the bytes with its own idea of quoting. |
| Our own reader | **Chosen.** About 80 lines, a property test and a fuzz target. The wrapper that counted lines went. |
| Guess the separator from the data | Not needed: the table's columns are known, so the header is the line, and the separator the one, that names most of them. |
| Guess the decimal mark from earlier rows | Rejected. Whether row 1 is read would depend on row 9,000, and a pipe cannot look ahead. Each number is read under both marks. It is taken if only one reading is well formed or both agree, and otherwise `--decimal` is asked for. |

Two exceptions keep common files working with no option, both only where commas separate the fields: `1.234` is a real with a fraction, as it always was, and `"1,234"` is an integer.
An integer's `1.000` stays refused there, since `NUMERIC(10,3)` writes it for 1 and a German spreadsheet for 1000.

An unquoted `\N` is text to PostgreSQL's CSV, and was `NULL` in our exports. Taking either silently misreads the other, so it is refused until `--null` says which. New exports quote it.
What cannot be caught is an earlier export with empty text and no `NULL` in any text column: the changelog has the step.

Text after a closing quote is refused too. That is how an unclosed quote looks when a later row has quotes of its own.
A wrong guess on the way: `--skip` filtered lines by number before looking at their errors, so `--skip 2` would have passed over the unclosed quote and called the import whole. Errors after which the file is unreadable are no longer lines.

`--changed-only` compares at the client, by two 128-bit hashes for each stored row. Comparing at the edge would need no read, but would be a new operation whose meaning depends on the edge that prepares it.
Two things were easy to miss. A column that the file leaves out takes its default, so the schema now gives defaults. And a key that is in the file twice must have its second row written even if that equals the stored one.

**Cost.** 100,000 new random rows of six columns, one edge on loopback, a loaded 32-core machine, release builds, six runs of each, alternately. The command's CPU seconds, least to most, and its wall time:

| | `9cbd458` | Now | Wall, before | Wall, now |
|---|---|---|---|---|
| Import CSV | 0.31 to 0.43 | 0.27 to 0.34 | 1.16 to 1.69 | 1.31 to 1.63 |
| Import JSON lines | 0.28 to 0.35 | 0.28 to 0.35 | 1.17 to 1.49 | 1.21 to 1.54 |
| Export CSV | 0.15 to 0.19 | 0.13 to 0.18 | 0.27 to 0.33 | 0.27 to 0.33 |
| Export JSON lines | 0.12 to 0.16 | 0.12 to 0.18 | 0.27 to 0.33 | 0.27 to 0.33 |

Ten rows take about 10 ms either way. Most of an import is the edge's time. A first comparison showed even the unchanged JSON export 40% dearer: that build had no LTO.
The fuzz target ran 450,000 inputs with no failure.

## SQL

108 expressions were run here and on PostgreSQL 15. Beyond the three known forms, these differed with no error on either side: adjacent text constants (the second is read as a name), a CR that ends a comment,
nested comments, the precedence of `IN` and `BETWEEN` against `=`, `SUM(x) / 2`, decimal constants, and casts between reals, integers, text and bytes.

Edges and devices store their SQL and compile it at each start, and a version's id is a hash of its plans. So changing a meaning needs a marker in the file, and then two dialects for good.
We refuse a misleading constant in new files instead, and list what depends on a column's value in `docs/sql.md`. A file keeps as many of each form as the one before it had, so that an unrelated edit is not held up.
An edge that joins a cluster was checked as if it founded one, so a cluster with such a form could not have grown. Now only the first layout's edges are.

For the same reason SQL's line ends are not normalised as other files' are: a CRLF inside a text constant is part of a stored default.
