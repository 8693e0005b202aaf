# A resumed download started again from nothing

**Who found it.** An independent check of returning phones.

**How it showed.** A phone resumed with 1 MB to go, and fetched 8 MB.

**Cause.** The round that was to mend a torn one came from a pack, which was five edits older. The phone took the edge to be behind, before it had read the pack's tail.

**Fix.** What a pack does not mend is left for the next round to judge.

**Tests.** The case `resumed-download-starts-again-from-nothing`.

**Cost.** At an edge that really is behind, the restart comes one round later.
