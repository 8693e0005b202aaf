# A damaged count of commits overflowed

**How it showed.** `cargo xtask fuzz edge-disk` panicked in `ancestry.rs`, on a disk whose revision was the greatest number.

**Cause.** The record came with [the fix for read tokens](token-after-a-power-cut.md), and any number in it was believed. A release build would have wrapped round to 0.

**Fix.** A revision that no edge could reach is damage, and the edge says so. It costs nothing.

**Test.** `fuzz/crashes/edge-disk/last-revision`, which the tests replay.
