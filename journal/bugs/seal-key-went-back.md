# A dropped seal key came back

**How it showed.** In three ways: `rotate certificates` from an older copy of the folder, an edge on a restored volume, and an edge that joined
during the rotation. Each accepted stamps under the dropped key, or refused good ones. The CA had the same flaw.

**Cause.** The seal key and the CA were only files. Every rotation sent all of its folder's files, and an edge used whatever it was given.

**Fix.** The charter numbers their fingerprints (`Secrets`, in a record of its own), and says which seal key seals and which still open. An edge
filters its files by that, and refuses an older certificate or CA. If it lacks the key that seals, it fetches that from another edge, and answers
`catching_up` meanwhile. Retired edges are given none. A rotation sends only what it renews, and makes certificates for edges that another folder added.

**Tests.** `rotation_from_a_second_folder`, `restored_volume_keeps_a_dropped_seal_key`, `grow_beside_a_rotation`,
`a_second_folder_rotates_edges_that_it_did_not_make_and_never_brings_back_an_old_ca`, `an_edge_that_has_missed_a_rotation_of_certificates_is_mended_by_the_next`.

**Cost.** A comparison of a few short strings for each request. A rotation of the seal key that an earlier version began must be run again before `--finish`.
