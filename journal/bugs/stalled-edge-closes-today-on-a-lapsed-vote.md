# Stalled edge closes today on a lapsed vote

**Since then:** `stalled-edge-closes-today-on-a-lapsed-vote` now passes. See [lapsed-vote-closed-today](lapsed-vote-closed-today.md). The rest is as it was written.

**Who found it.** An independent check of the core, at `2c0f1acd`.

**How it showed.** Three edges count today's spend. Edge 2's disk stalls for 40 s. Meanwhile edge 0's clock is a month fast for two seconds, and is put right. 33 s later edge 1's is fast for a few seconds. At no moment, nor within any 20 s, were two clocks wrong. Yet every edge closes today, for good: its safe counts are discarded, and so are all that follow for a month.

**Cause,** from reading. `Clocks::on_hello` (crates/protocol/src/edge/days.rs) starts a vote's remaining life when the hello is *handled*. Time in the inbox or on the way is not taken off. So edge 2 revives edge 0's lapsed vote, and edge 0's later hellos do not withdraw it. Read, and confirmed by the control.

**Fix.** None has been tried yet. The check proposes this: Date a vote on the receiver's clock, by an echo, as reports are; or have each voter confirm afresh before the date is raised. Subtracting the inbox's wait alone would leave slow links.

**Test.** The case `stalled-edge-closes-today-on-a-lapsed-vote`, which is expected to fail.
