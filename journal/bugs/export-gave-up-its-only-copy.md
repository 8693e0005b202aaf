# The export gave up its only copy of a row

- **Found by** an independent check: `export-gives-up-the-only-copy-of-a-row-after-three-lost-disks`, `export-keeps-old-rows-after-edges-start-without-their-volumes`, `export-gives-up-rows-after-an-earlier-commands-take-over` and `upgraded-exporter-is-denied-a-delete-of-its-own-rows`.
- **How it showed.** After lost disks or a restore, the comparison put older rows in place of the exported ones. It also needed a right to delete that no earlier exporter had used.
- **Cause.** An edge that had the edits of all was taken to have every exported write.
- **Fix.** [A write is given up](../comparing-exported-rows.md) only if no edge has stopped since its commit. Notes are emptied where they may not be deleted.
- **Cost.** One more read for each written key. A wrong row stays if an edge or the exporter stops before its comparison.
