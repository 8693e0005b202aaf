# A device's folder from the last release would not have opened

**How it showed.** It never shipped. It was found while making a folder with an overlay, with `33c14bf`, to test that the overlay's successor opens it.

**Cause.** Storage version 3 was taken for unreleased, so three stored forms changed under the same number. A stream gained `verified`. A piece's request and header gained fields.
The marks of a sealed book came to hold hashes. Only the way up from version 2 knew of them, and no test had a disk of version 3.

**Fix.** Requests and headers have their old form again. The other two changes are version 4, and the migration from 3 makes them.
A phone that has an overlay shows the same rows as before, and is not current until an edge has every edit that it has shown.

**Tests.** `disks_of_storage_version_3_are_migrated_and_work`, on the golden disks of that release, and `a_phone_from_a_release_with_overlays_shows_what_it_did_until_an_edge_has_both_sides`.
`old_folders.rs` now has the folders of a whole cluster that `33c14bf` wrote, a sealed ledger among them.

**Wrong guess.** We took the golden disks for enough. The real folders showed a fourth change: a ledger's summary had gained fields too. An edge that held one stopped as damaged, and a seal's was read as empty.
Both forms are now read: `folders_of_version_3_count_exactly_without_their_witnesses`, `a_summary_of_storage_version_3_covers_what_it_did`.

**Cost.** Such a phone fetches its rows once more, without the large values.
