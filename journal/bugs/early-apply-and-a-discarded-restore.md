# An early apply cut an edge off, and a discarded restore stranded phones

**Who found them.** An independent check of the operator's tools, at `cd8b256e`.

| Case | Cause | Fix |
|---|---|---|
| `upgrade-never-ends-after-an-early-apply` | `apply` asked one edge. An edge of `c662031f` could not compile the file, and a table cannot be taken back. | `apply` first has each answering edge try the file, without its joins. Builds cannot be compared, since two releases give the same name. |
| `phone-never-syncs-after-a-restore-is-thrown-away` | A device holds that any restore undoes the cluster as it was founded. | The command that takes the restore out of `cluster.toml` has the old edges name it as undone, and a device follows an edge that names its own. |

**Cost.** One more request to each edge in an `apply`. If the cluster had been restored before, and the discarded folders are started after all, the edges of both stop, where only the older did.

**Left.** An edge that is silent during the `apply` is not asked, and a device of `cd8b256e` still refuses the founded cluster.
