# Doubt reached beyond the last add that a lost total hides

**How it showed.** After two disks were lost, a phone was told that writes were in doubt though no total hid them. The simulator had an excuse for that.

**Causes.** A keeper held one run for each writer, under all the totals that it suspected. If one of those was lost, the whole run was put in doubt, with the updates under totals that had been explained.
And within a batch, doubt reached to the last add to the key, even if earlier ones had passed the total.

**Fix** (`ledger/excesses.rs`). The keeper notes, for each total, the last update that lies under it, and settles each total by itself. The simulator's excuse is gone.

Without the excuse, seed 9353 of `sim --double-losses` failed. As we read it, a total was taken for lost though its batch only waited behind a gap. The search now waits until such a batch is [counted](update-behind-a-destroyed-one.md).

**Tests.** `doubt_ends_at_the_update_that_passes_a_lost_total`, and every history of `sim --double-losses`.

**Cost.** 8 bytes more for each suspected key of a writer. Doubt is still a place in a writer's sequence, so it covers that writer's unfolded updates before the hidden one.
