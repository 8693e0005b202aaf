# A stolen edge could plant a token key, and lock the operator out

**How it showed.** An edge was started on an empty disk, with a `cluster.toml` that had the thief's token key and a floor that dropped all others. The other edges then
took the thief's tokens, and refused the operator's.

**Cause.** An edge asked a client for the CA's endorsement of a change of keys, and then threw it away. Other edges merged whatever charter they were sent. So did the
commands, which then endorsed all that they had merged: one answer from a stolen edge would have been enough.

**Fix.** The endorsement stays in the charter, and names the keys in full. Edges and commands take another edge's keys only as far as an endorsement that they can check covers
them (`charter/endorsement.rs`). `cluster init` and `restore --new-keys` endorse the keys that they make. A rotation does not count an edge that has other keys, and says which it is.
An independent check found that `restore` still merged the keys in a stolen edge's snapshot. It now checks each snapshot in the same way.

**Tests.** The case `stolen_edge_plants_a_key`; `a_stolen_edges_key_reaches_neither_the_other_edges_nor_the_folder_and_is_gone_once_it_is_replaced`;
`a_backup_of_a_stolen_edge_restores_none_of_its_keys`; `an_edge_with_an_empty_disk_and_its_first_file_learns_of_a_rotation_from_the_others`, which guards what worked before; and those in `endorsement.rs`.

**Cost.** About 1 KB in the charter and in `cluster.toml`, and a check of a certificate for each post of a charter. A cluster from an earlier version is protected only once a command has endorsed
its keys. Until then its edges must believe each other, or one with an empty disk and an old file would never hear that a key was dropped. A stolen edge is still believed about the layout and [most of the roster](stolen-edge-ended-a-seat.md).
Those decide which edges talk, so one missing endorsement would split the cluster.
