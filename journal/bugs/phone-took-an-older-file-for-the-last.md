# A phone took an older SQL file for the cluster's last word

**Who found it.** An independent check of the clients and connectors, and another of the first fix.

**How it showed.** After a restore had undone a looser policy, a phone's saved write was refused for good. And a new game refused writes after it had synced at an edge which lacked its file.

**Cause.** A request named only the game's file, and not the one that had allowed the write. And a device took any file other than its game's for a later one.

**Fix.** At a reset, each saved token notes the file that the device followed. Requests name those, and an edge refuses the writes for good only if it has them all.
A reply says whether some edge is out of its edge's reach. The device then goes on saving what its own file allows, unless it had followed that very file before.

**Wrong guesses.** The first fix had every write from before such a reset wait, so a forbidden one stayed in the phone's count for good. To name the allowing file in place of the game's would lose the other check.
A reply that only says whether the edge lacks the game's file would never let a game without the policies refuse a write.

**Tests.** The cases `restore-has-a-phones-saved-write-refused-for-good`, `reset-leaves-forbidden-writes-waiting-for-good` and `new-game-refuses-writes-after-a-sync-at-a-cut-off-edge`; `an_edge_refuses_for_good_only_if_it_has_each_file_from_before_a_reset`, `a_game_goes_by_its_own_file_too_until_an_edge_that_is_not_cut_off_has_another`.

**Cost.** If a lost file is never applied again, or the edge is of `2c0f1acd`, such writes wait until they are discarded. While an edge is down, a newly installed old game saves writes that edges then decline.

**What is left.** An edge takes some seconds to notice that it is cut off. A file would have to be applied, shipped and installed within those. An edge of `2c0f1acd` never says so.
