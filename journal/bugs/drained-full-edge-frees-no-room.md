# A full edge that is drained frees no room

**Found by** an independent check of the fixes to the connectors.

**How it showed.** A lone edge with a full disk gave out its spool, but `export --once` failed, and writes were refused until it was given room. Nothing is lost.

**Cause.** The edge holds the trimming in memory until its disk takes a commit.

**Fix.** None yet. A reserve was tried: a file of a quarter of the spool's size, up to 64 MB, given up when the spool shrinks on a failing disk. The case still failed, so it was taken out. Why it failed was not traced.

**Tests.** `drained-full-edge-takes-no-write`, which is expected to fail.
