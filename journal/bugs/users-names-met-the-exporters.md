# Users' names met the exporter's own

**Found by** an independent check of the connectors.

**How it showed.** With a column `low`, deletes that shared a round with a refused row were dropped for good. With a table `excluded`, a folder dropped every update, and PostgreSQL ended the exporter.

**Cause.** The variables of the block that sifts a round gave way to the table's columns. The upsert of rows had no alias.

**Fix.** The variables have a space in their names, which no column can have. A prefix would only have made the clash rarer. The upsert has an alias, as that of tallies had.

**Tests.** `export-drops-deletes-beside-a-refused-row`, `export-drops-updates-of-a-table-named-excluded`.
