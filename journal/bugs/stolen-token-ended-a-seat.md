# A stolen administrator's token could end a seat for good

**How it showed.** The thief posted a roster that gave a seat the last tenure. No later tenure exists, so `cluster replace` could never fill it. A layout could be posted without its vote too,
and a ballot that no other could outbid.

**Cause.** Only the keys needed the CA's endorsement, though these changes also outlast the rotation of a token key.

**Fix.** A client's change of the layout, the roster, the vote or the record of machines that have run needs the same endorsement. The commands always sent one. A folder without the present
`ca.key` no longer passes those parts on, so it can still revoke and restart.

**Tests.** The case `stolen_token_ends_a_seat`; four more attacks in `a_stolen_administrators_token_changes_no_key_and_cannot_make_the_leak_last`; `a_folder_without_the_cas_key_revokes_and_changes_no_seat`.

**Cost.** `cluster retire` and `ledger seal` now need `authority/ca.key`, as `grow` and `replace` did. All four need the present one.
