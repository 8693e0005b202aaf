# Restored folders lacked parts of the backup

**Who found it.** An independent check of the operator's tools, and a second that followed its leads.

| How it showed | Cause | Fix | Case |
|---|---|---|---|
| The first three of six restored edges read 50 where the backup had 100, called that current, and listed a capped campaign. | Each folder had only its own ledgers, and a founding edge waits for no silent one. | The restore counts each ledger as its keepers will, and writes the sums into every folder's tree. | `restored-edges-serve-counts-below-the-backup` |
| After a resumed restore, a closed day read as zero. | The plan is saved as JSON, which has no date. | The date comes from the snapshots, as the webhooks do. | `resumed-restore-reads-a-closed-day-as-zero` |
| `retire` waited without end for an edge that had been handing over. | It got no folder, and kept its stage. | The restore retires it, and shuts it out. | `retire-never-ends-after-a-restore` |
| Restored edges waited for one that was away. | Nothing said to copy `edges/N/`, which has the founding. | The command and the guide say so. | `restore-waits-for-an-edge-that-was-away` |
| `restore --edge` wrote a folder that could not start. | Its backup was from before the last `restore --all`. | It refuses, and says to start the edge empty. | `restore-of-one-edge-writes-a-folder-that-cannot-start` |

**Wrong guess.** The snapshots' own trees have totals of every ledger, but from different moments. A later one would hide new counts, which is why the restore erases them.

**Test.** Also the script `each_restored_edge_has_the_totals_of_every_ledger_before_it_hears_from_any`.

**Cost.** `restore --all` copies and reads each snapshot once more, and holds every ledger's totals in memory.
