# `export --once` succeeded before all was exported

**Found by** an independent check of the connectors.

**How it showed.** An edge carried 100,000 safe impressions across a split, which healed during `--once`. That ended with status 0, and 50,000 to 80,000 in the table.

**Cause.** Each edge was judged alone, and once. The keepers were ticked off while they had nothing, and the carrier once it had handed over to them.

**Fix.** Two passes over all edges. The second takes only pages that were asked for after the first had ended, since a page that was then on its way may be older than the handover.

**Test.** The case `export-once-ends-before-all-is-exported`.

**Cost.** Three more questions to each edge, 50 ms apart. Under steady writes, also one more wait for folding.
