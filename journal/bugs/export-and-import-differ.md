# A balance of zero, and an empty table, did not survive an export and an import

**How it showed.** The import said "Wrote 2 rows", and the copy had one. The export of an empty table failed with "there is nothing to write".

**Cause.** Adding 0 to a `PN_COUNTER` leaves no trace, and an empty input was an error.

**Fix.** A zero balance is imported as +1 and −1, in one batch. An import with no rows succeeds and says so, as does one whose `--skip` passes the
last line. `write bulk` still refuses an empty input.

**Test.** `what_is_exported_is_imported_unchanged`.

**Cost.** Two operations for such a row. With `--json`, an import of no rows prints only `written`.
