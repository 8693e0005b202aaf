# A phone took an older SQL file for the cluster's last word

**Who found it.** An independent check of the clients and connectors.

**How it showed.** After a restore had undone a looser policy, a phone's saved write was refused for good. And a new game refused writes after it had synced at an edge which lacked its file.

**Cause.** A request named only the game's file, and not the one that had allowed the write. And a device took any file other than its game's for a later one.

**Fix.** When a reset changes the file that a device follows, its writes so far can only wait. An edge refuses nothing for good if it lacks the followed file. The new game's refusals are still open.

**Wrong guesses.** To name the allowing file in place of the game's would lose the other check, and need a new stored form. For the new game, a reply that says whether the edge lacks the game's file passes the case. But a game whose file was never applied, as one without the policies, then never refuses a write by the cluster's. The edge should say so only while it may be cut off.

**Tests.** `restore-has-a-phones-saved-write-refused-for-good`. `new-game-refuses-writes-after-a-sync-at-a-cut-off-edge` is expected to fail.

**Cost.** If the file is never applied again, such writes wait until they are discarded.
