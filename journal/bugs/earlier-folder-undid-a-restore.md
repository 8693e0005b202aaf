# An edge on its earlier folder undid a restore

**How it showed.** `restore --all` brought back rows that had been deleted by mistake. One edge was started on its old folder, and they all vanished again.

**Cause.** An edge stopped on hearing of a later restore only if it had totals. With tables alone, its disk passed for an empty one. And before it
stopped, the restored edges could fetch its charter, with any SQL file, seal or revocation that the restore was meant to undo.

**Fix.** Edits count as data too. Edges and commands take nothing from a charter of an earlier restore.

**Tests.** `earlier_folder_undoes_a_restore_of_tables`, `an_edge_on_a_folder_from_before_a_restore_passes_on_nothing_of_its_charter`.

**Cost.** None.
