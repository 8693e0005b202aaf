# A ledger had no summary in a cluster of four

**Who found it.** An independent check of the operator's tools.

**How it showed.** After a seal, an add that a phone still held ended in doubt, where five edges counted it.

**Cause.** A keeper chose the holder among its contacts in sibling subtrees. Where ledgers overlap, it may have no sibling, or only a mate for its contact.

**Fix.** It then chooses among the live members of its quorum that are outside the ledger.

**Tests.** `four-edges-keep-no-summary-of-a-ledger`.

**Cost.** Such keepers now send summaries, as all others do. The golden files come from four edges, so theirs have changed, though no format has.
