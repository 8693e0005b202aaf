# An edge behind a late link was current beside two slow mates

**Who found it.** An independent check of [the rule for slow edges](../slow-edges-and-safe-writes.md), before that was released.

**How it showed.** Two of three edges had slow disks, and what was sent to the third came 12 s late. It called pages and lists current 7 to 10 s after a safe delete.

**Cause.** A slow edge's hellos were dated by their arrival, since a write's second holder would owe it. That holder was slow too, so nothing measured the link's delay.

**Fix.** They are dated so only while another mate is prompt (`currency/evidence.rs`).

**Test.** `an_edge_that_hears_two_slow_mates_ever_later_is_not_current`.

**Cost.** A ledger with two keepers that are seconds behind with their reading still takes "current" from all.
