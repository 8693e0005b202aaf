# A game could not name the write that it had to discard

**Who found it.** An independent check of [the fix that keeps syncs unsafe until doubts are discarded](sync-judged-by-its-last-reply.md).

**How it showed.** A Python game with one write in doubt never had a safe sync again: `undelivered` was empty, and `status` only counts.

**Cause.** `discard` takes a write's number, and only Rust has `stage` to find it. The fix's tests were all in Rust.

**Fix.** `Device::open_doubt` gives one write that stands for all undiscarded doubts. The command uses it, and the library under the other SDKs lists it in `undelivered` with the reason `in_doubt`.
No SDK has a new call, so a released game that discards what is listed goes on as it is.

**Options.** Listing it as `refused` would reach more games, but a game may write a refused write again, and this one may have counted. Letting the next write end the doubt was the false "safe" that the earlier fix removed.
A new `Holdup` would break a Rust game's `match`.

**Test.** The case `game-cannot-name-the-write-that-it-must-discard`.

**Cost.** The row has no operation or key, since the device may no longer have the write. A game that does not discard it still delivers and reads, but is told `safe` only after the changelog's step.
