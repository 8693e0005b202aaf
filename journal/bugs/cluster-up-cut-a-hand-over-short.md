# `cluster up` could cut an edge's hand-over short

**Found by** an independent reading of the documents against the code (C-32). A stopping edge takes up to 8 s to end its requests and hand on its writes, and `cluster up` killed it after 5. Nothing saved was lost.

**Cause.** The two limits were written apart. **Fix.** The command's is now the edge's, plus a second. It has no test of its own.

**Cost.** `cluster up` waits 4 s longer for an edge that hangs.
