# A wiped edge answered without a safe delete that a joining edge still had

**How it showed.** While a cluster grew, a delete was safe on A and B, and the joining D had it too. A and B lost their disks. A heard only C, and listed the row.

**Cause.** An edge waited only for its quorum, and a joining edge is in none.

**Fix.** If any member of the quorum has lost its disk too, the edge needs the edits of every edge that was not left out. [The entry on catching up](../catching-up.md#a-third-copy) has the design and its cost.

**Tests.** `catch_up_skips_a_joining_edge`; `a_wiped_edge_waits_for_a_third_copy_if_the_disk_that_confirmed_its_edit_is_lost_too`.

**Wrong guess.** The simulator had found it, in seed 2012888, and we gave the checker an excuse. That excuse is gone.
