# A busy edge made a call that systemd forbids

- **Found by** reading `deploy/` after [huge pages](../huge-pages.md) had been written. It was in no release.
- **How it showed.** It had not. Under the shipped unit, the first crowd of devices would have killed each edge, and no test ran an edge under that unit's filter.
- **Cause.** `mincore` is not in `@system-service`.
- **Fix.** The edge reads `/proc/self/pagemap`.
- **Test.** `busy-edge-makes-a-call-that-systemd-forbids` traces three edges, and compares every call with the unit's filter.
- **Cost.** Reading 4 KB for each 2 MB of heap, every 2 s in a crowd.
