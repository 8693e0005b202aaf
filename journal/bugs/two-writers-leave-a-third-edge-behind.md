# Two writers left a third edge seconds behind

**Who found it.** An independent check of edges.

**How it showed.** While two edges each took about 60 edits a second, a third that was 30 ms away fell up to 8 s behind, and most of its syncs were not current. Nothing was lost.

**Cause.** With interleaved authors, each peer's answer rested on edits that had been asked of the other. The edge then asked that peer for those alone. They rested on the first answer in their turn, and took its place. So it went until chance broke the circle.

**Fix.** After an early answer, the edge asks that peer for its edits and all the earlier ones together. No answer to that can be early (`edits/fetching.rs`).

**Options.** To keep both answers, and merge them at once, would send nothing twice. But the log would then have them out of order, and the next hop goes by the log.

**Cost.** The edits of an early answer cross twice. We have not measured that traffic.

**Test.** `two-writers-leave-a-third-edge-seconds-behind`.
