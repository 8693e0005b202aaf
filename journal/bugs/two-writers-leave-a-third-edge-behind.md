# Two writers leave a third edge seconds behind

**Open.**

**Who found it.** An independent check of edges.

**How it shows.** While two edges each take about 60 edits a second, a third that is 30 ms away falls up to 8 s behind, and most of its syncs are not current. Nothing is lost.

**Cause, by reading only.** `edits/fetching.rs` keeps one early answer for each peer, and drops it when the next is early too. With interleaved authors, each peer's answer rests on edits that were asked of the other, so answers are dropped again and again.

**A fix to try.** When an answer is early, ask the same peer for its edits and all the earlier ones together, whatever is coming from others. Some edits would then cross twice, so its traffic needs measuring.

**Test.** The case `two-writers-leave-a-third-edge-seconds-behind`, an expected failure and a race.
