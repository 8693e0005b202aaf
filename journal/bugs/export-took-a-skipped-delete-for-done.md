# The export took a skipped delete for done

- **Found by** an independent case, `export-loses-a-delete-that-row-security-forbids`.
- **How it showed.** A deleted row stayed in PostgreSQL, and nothing was set aside.
- **Cause.** Row security, like a trigger that returns null, skips a delete without an error.
- **Fix.** The statement fails if it has deleted fewer rows than it sees, so the key is set aside and tried again like any other.
- **Cost.** One more lookup for each deleted key. A trigger that turns deletes into updates now has its rows set aside.
