# `status` failed with nothing to compare

- **Found by** an independent case, `status-fails-if-everything-is-only-exported`.
- **How it showed.** It always failed, and advised a grant that is refused.
- **Cause.** No digest was taken to mean that the role may read nothing.
- **Fix.** An edge says whether its file has anything to read.
- **Cost.** One field in an edge's status.
