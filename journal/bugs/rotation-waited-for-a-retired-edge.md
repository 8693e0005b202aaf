# `rotate` went on waiting for an edge that had been retired

**How it showed.** It said to retire the lost edge. That was done, and it still waited.

**Cause.** It listed the edges once.

**Fix.** Each round asks an edge that has answered for the charter, and lists the machines afresh. So it also tells those that join or are replaced meanwhile.

**Test.** `rotation_waits_for_a_retired_edge`.

**Cost.** One more request in each round.
