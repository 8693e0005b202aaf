# A stamp carried too much, or too little

Independent checks of the core, of old leads and of recorded histories each found one.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `retried-stamp-hides-safe-adds-at-a-refounded-edge` | A retried stamp brought back a lost total of 100, which hid 30 safe adds. | Only a restore voided a stamp's prior totals. | A stamp names its keepers' disks. If all are gone, or the edge is alone, a keeper's count overrules the priors. |
| `restarted-edge-hides-its-own-saved-stamp` | A cut-off edge showed 60 for 110. | A stamp of over 4,096 priors had none, and its edge kept them only in memory. | Every stamp has them. Beyond 65,536 it has only the root's. |
| `cut-off-edge-refuses-a-stamp-for-a-new-counter` | `behind`, for as long as a split lasted. | The edge lacked the SQL file. | The stamp carries the files as a device does, while some edge may lack them. |

We first meant to lower a doubtful prior to what the edge shows. A second commit would then have put the add on top of itself.
To save a stamp unread, until its file comes, would have said "saved" of a write that its own edge does not show.

The tests are the cases, `a_stamp_brings_back_no_total_whose_every_disk_is_lost`, and `a_cut_off_edge_takes_a_stamp_for_a_variable_that_it_lacks`.

Cost: about 30 bytes in each stamp with an add, 8 to 32 for each key of a wide one, and the files for some seconds after `apply`, or until a split heals. Files of over 256 KB are not carried, and such a stamp is still refused.
