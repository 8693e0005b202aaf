# A flipped bit in a downloaded ad locked the folder, with its unsent writes

**How it showed.** The folder never opened again, and the error advised an empty one. None of its 50 intact impressions was counted.

**Cause.** A device treated its storage as an edge does, where any damage is fatal because the mates have everything. But nearly all a phone's bytes can be fetched
again, and the few others exist nowhere else.

**Fix.** On damage, at open or later, the device reads what it can, and writes a new database without the downloads, which takes the old one's place by a rename. That is
a reset, and it takes a new writer. SQLite's structure may be what is damaged, so nothing is mended in place, and the outbox is checked against the device's record. If a page of
it is lost, the stream ends there, the rest is in doubt, and the application is told once.

**Tests.** The cases `damaged_ad_strands_intact_writes`, `damage_under_a_running_game_strands_writes` and `damaged_download_keeps_saved_impressions`; `damage_anywhere_in_a_download_costs_no_write_and_no_subscription`
and `damage_to_writes_is_reported_once_and_those_before_it_are_delivered`.

**Cost.** Every view is fetched again, and is empty until then. Damage to the device's record was [mended later](damaged-record-locked-the-folder.md).
