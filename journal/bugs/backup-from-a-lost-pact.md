# A keeper on a backup from a pact never merged with its mates

**How it showed.** Two keepers folded an add under a pact, and both lost their disks. The three then folded another. One was given its backup, and waited for its mates for ever. The first add never counted.

**The cause.** Each side had folded something that the other lacked, and totals of different updates cannot be merged.

**The fix.** The backup has the pair's batches in its reserve, which was used only when an edge gave up the ledger. A keeper that finds itself ahead of a mate now offers them too.
The mates count them, and it can then adopt their state.

**The test.** `a_backup_from_a_pact_whose_two_disks_were_lost_merges_with_what_came_after`.

**The cost.** None. The reserve holds 16 MB. Beyond that the books still cannot merge, and `status` says to empty that keeper's folder.
