# A mask came back to an earlier application

- **Found by** independent cases: `earlier-game-keeps-a-masks-constants-after-two-applies` and `file-that-adds-a-mask-cannot-be-undone`.
- **How it showed.** An application of `cd8b256e` showed null for a value that every edge showed. And a file was final with no warning.
- **Cause.** `apply` compared a file's masks only with the file before it, and only in one direction.
- **Fix.** The charter [keeps every file's masks](../masks.md#a-mask-that-comes-back), and the plan warns of a new one.
- **Cost.** A mask can no longer be changed in two steps. The view needs a subquery, or a new name.
