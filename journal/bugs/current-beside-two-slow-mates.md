# An edge behind a late link was current beside two slow mates

**Who found it.** An independent check of [the rule for slow edges](../slow-edges-and-safe-writes.md), before that was released.

**How it showed.** Two of three edges had slow disks, and what was sent to the third came 12 s late. It called pages and lists current 7 to 10 s after a safe delete.

**Cause.** A slow edge's hellos were dated by their arrival, since a write's second holder would owe it. That holder was slow too, so nothing measured the link's delay.

**Fix.** They are dated so only while the receiver has a prompt mate, and no mate of the sender is known to be slow (`is_covered` in `currency/evidence.rs`).
The first fix had only the first condition, and the same check broke it with five edges. To ask that no linked edge at all is slow left 72 stale looks in `a_few_such_edges_take_current_from_no_other_in_a_tall_tree`.

**Test.** `an_edge_that_hears_two_slow_mates_ever_later_is_not_current`, and the cases `edge-behind-a-late-link-is-current-beside-two-slow-mates` and `edges-are-current-without-a-slow-site-behind-a-late-link`.

**Cost.** A ledger with two keepers that are seconds behind with their reading still takes "current" from all.

**Left, by reading.** The two holders may be a slow carrier and a slow keeper, which are no mates. If the links of both are late, each is still dated by arrival. The second fix has had no attempt to break it.
