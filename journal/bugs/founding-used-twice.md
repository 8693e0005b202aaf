# An empty or old disk passed for current, on a word that was meant for another disk

**How it showed.** A volume was restored from before the edge's first start, with the witness intact. The edge served an empty list, and called safe an add that then hid
others. The same followed a needless `cluster found` and a later wipe, and a wiped edge with its first files that heard no mate. `serve` with no `--cluster`, and `cluster up`, founded a lone edge on any disk.

**Cause.** The word `founding` in `edges/N/standing` was tied to nothing. It was used up only on the volume that went back, and only if the edge had read it while in doubt.
Among other edges only a mate's note of absences overruled it, and a mate drops those with its witness.

**Fix.** There are now two words. The one that comes with a seat's first files is refused if the witness knows of a commit. The one from `cluster found` or `restore --all` must overrule
a witness, so it has a random id, which is listed beside the witness once it is used. The edge reads the note in every turn, so it uses up a needless word and retries a write that failed.
Every answer to an edge in doubt now brings the lineages of all seats, and an earlier one in its own seat ends its founding. Nothing founds an edge on any disk any more.

**Tests.** `founding_word_outlives_the_first_start`, `needless_found_covers_the_next_loss`, `one_wiped_edge_with_its_first_files`;
`an_operators_word_founds_an_edge_once_though_a_restore_brings_it_back`, `an_edge_that_is_founded_again_by_mistake_is_corrected_by_any_edge_that_knew_its_seat`.
The simulated operator now gives some wiped edges their first files.

**Cost.** One read of a small file in each turn, and 12 bytes a seat in answers to an edge in doubt. A new edge that loses its witness before it has caught up is no longer the first, and waits for its whole quorum.

**Wrong guess.** We took it that edges already remembered a seat's earlier lineage. They kept only the greater of two with the same rank, so half the time the new one erased the old without trace. A tie now raises the rank.
