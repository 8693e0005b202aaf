# A long default used up an edge's memory

**Who found it.** An independent check of [the fixes for memory](memory-beyond-the-budgets.md).

**How it showed.** One write of 200,000 rows left out a column whose default has 8 KB. The edge took over 1 GB before it could refuse it.

**Cause.** A write's values were counted, and not their bytes. The core encodes all rows, each with a copy of the default, before it measures them.

**Fix.** Texts and byte strings are added up as the rows are built, and the write is refused once they pass what the core would take.

**Cost.** A row counts even if the same write replaces or deletes it.

**Test.** The case `long-default-exhausts-memory`.
