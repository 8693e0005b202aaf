# A later SQL file changed kept rows, and hid own ones

Independent checks found both.

| Test | Cause | Fix |
|---|---|---|
| `kept-rows-change-after-a-token-loses-the-view` | A held state waited for a download only if the *file* had taken the view from a role | It also waits if the device's own role may not read the view |
| `own-rows-leave-a-view-that-reads-a-new-column` | A view was derived only from the application's own columns | It gets a graph of its own, which is fed the rows as the later file declares them |

To take the column's default would be wrong for each row in which another writer has set it.

**Cost.** A further copy of those tables' rows for each such view, until the application is updated.
