# The export lost track of rival files' columns

- **Found by** an independent check: `export-leaves-a-rivals-column-stale-after-a-file-has-both`, `running-export-ignores-new-columns-after-a-file-was-lost`, `spare-exporter-renames-a-rivals-column-without-end` and `export-to-a-folder-ends-at-an-index-when-a-rival-wins`.
- **How it showed.** A column stayed stale or never came, two exporters added columns without end, and an index ended the export to a folder.
- **Cause.** Each exporter kept the first file that it had seen until another had all its columns. A column was filled in only once. In SQLite a copy took its place, to let it be `NULL`.
- **Fix.** The file follows from what each edge has said last. The destination remembers which columns are stale or renamed, and takes those back. SQLite drops the constraint itself.
- **Cost.** Two exporters that each reach only one side still swap a column of two types at each turn, and fill it in each time.
