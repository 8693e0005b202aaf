# A return never ended on a link that drops

**Since then:** `sync-gives-up-its-check-after-a-late-edge` now passes. The rest is as it was written.

**Found by** an independent check of returning phones, with 40,000 campaigns whose counts move.

**How it showed.**

- On a link that dropped after each 150 KB, a phone still listed a deleted campaign after 58 drops and 8.8 MB. With only one edge to try, it needed 296 KB.
- With one edge dead and drops after each 375 KB, it still had its old list after 15 MB.
- With drops after each 100 KB, the check after a lost disk never ended.

**Causes.**

1. A sync left its edge at each drop. A round whose pieces come from two edges has no position at either, and their digests of bounds differ. So the next round asks for every bound, about 290 KB, and is cut too.
2. Each attempt began a new session. The pages of a check, and the questions about a basis, then started again from the first. So did the count of retries for rows that are edited meanwhile.

**Fix** (`driftwood/src/sync/`).

1. A device stays with an edge at which the attempt got further. That alone would serve only a link that is back at once: in a tunnel every edge fails, and whichever is being tried at its end would get the download.
   So other edges are then only asked for their list of edges. Once one answers, the device's own gets a last chance.
2. A session that is cut in a question or a check goes on at the same edge, from that request.

**Tests.** The cases `download-never-ends-on-a-link-that-drops`, `return-on-a-train-never-ends-with-a-dead-edge` and `check-never-ends-on-a-link-that-drops`; `a_download_goes_on_at_its_edge_when_the_link_is_back`.

**Cost.** An edge that dies in the middle of a large download or upload is tried twice more before the device leaves it: under a second if it refuses connections, and two more silences if it hangs. Other failures cost what they did.

**What is left.** A load balancer that picks another edge for each connection still causes the first loop, if all the bounds do not fit between two drops. To end that takes a digest of bounds for each range of steps, which every edge can compare.

**Not taken.** Letting a round end whatever its digests, if all its pieces came in one sync. An earlier piece may be from an edge that was stale, or that did not show the device's own batch.

**Wrong guess,** found by an independent check of the fix. That every answered question is progress. Across a split a sync asked the same ones for ever (`sync-never-returns-across-a-split-on-a-link-that-drops`). They now count only until a session has ended.
That is too early if the session's edge gave no list, as a second check showed (`sync-gives-up-its-check-after-a-late-edge`), which is open.
