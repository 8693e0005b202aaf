# An edge that had taken many edits alone froze when it rejoined

**How it showed.** After 150,000 edits on one side of a partition and 30,000 on the other, the lone edge answered nothing for half a minute.

**Cause.** Each edit from a peer was tested against every edit that still had one copy.

**Fix.** Those edits are indexed by their first dot, so a peer's word costs only what it names (`edits/lone.rs`).

**Test.** The case `an_edge_that_took_many_edits_alone_rejoins_without_freezing`.

**Cost.** An entry of 24 bytes for each edit, until it is copied.

**Not taken.** Testing only the oldest against all that peers have ever confirmed. A stamp can be committed after a peer has confirmed it and then lost its disk.
