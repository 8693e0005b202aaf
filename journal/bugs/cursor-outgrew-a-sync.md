# After half a million abandoned stamps, a phone could not sync at another edge

**How it showed.** Each abandoned stamp leaves a gap in the set of edits. An edge that does not remember a phone's cursor asks for the whole set, and refused the request beyond 1 MB. The cursors of
several views shared that megabyte, as did a check after a lost disk. A stamp holds the set too, so in the end none could be prepared.

**Cause.** Four messages had to hold the whole set.

**Fix.** A cursor beyond 448 KB tells only each author's latest run, and the longest of the others. The edge then sends more than is needed. The phone still shows a download, and is current, only if the edge had
every edit that the phone has shown, which it checks against the whole set. Long cursors take turns, the relay names at most 128 KB of shown edits, and a check goes in pages. A stamp holds at most 512 KB of the set, and all that its write rests on.

**Tests.** `a_cursor_fits_in_a_sync_after_half_a_million_abandoned_stamps`; `a_phone_with_a_cursor_of_over_a_megabyte_roams_and_is_current_only_where_all_its_edits_are`, which was seen to fail without each of the four changes to a sync;
`a_stamp_stays_short_enough_to_commit_however_many_gaps_there_are`.

**Cost.** Below those sizes, a pass to measure the set. Above them, a phone that changes edges downloads again the rows of the edits that it left out. And if a stamp is committed at an edge that is behind, its token may not wait for
some unrelated edits that the preparing edge had. The gaps themselves stay [a known issue](../../docs/known-issues.md#other-promises).

**Wrong guess,** not built. Closing the gaps in the cursor. It would then claim the edit of a stamp that is committed later, and the phone would never be sent its rows.
