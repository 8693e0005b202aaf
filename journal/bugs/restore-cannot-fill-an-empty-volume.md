# A restore could not fill an empty volume

**Who found it.** An independent check of the operator's tools.

**How it showed.** `restore` into a mount point or a symlink failed after all its copying.

**Cause.** It made the folder beside the target, and renamed it over that.

**Fix.** If the target exists, the draft is made inside it, and its files are moved up: the database after its logs, and the mark of a finished folder last. `lost+found` does not count as content.

**Tests.** `restore-cannot-fill-an-empty-volume`.

**Cost.** The working copies need room on that volume. A run that is killed between those few renames leaves a folder which the next refuses as not empty.
