# `export --to` took a connection string for a folder

**Found by** an independent check of earlier leads.

**How it showed.** `--to "host=… password=…"` succeeded, printed the password, and made a local folder of that name the cluster's only destination.

**Cause.** Whatever had no `://` was a folder.

**Fix.** A new folder is refused if its name is empty, or has `=`, `:` or `@` before any `/`. That also covers JDBC's form, and a URL with a slash or its scheme missing.
One that already has an export goes on, since the edges have dropped what it holds, but its name is no longer printed.

**Tests.** The case `export-takes-a-connection-string-for-a-folder`, and `only_those_who_may_export_do_and_nobody_reads_what_is_only_exported`.

**Cost.** A new folder such as `day=1` must be written `./day=1`.
