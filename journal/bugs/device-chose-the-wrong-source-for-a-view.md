# A device derived a view from the wrong rows, or did not derive it

**Who found it.** Independent checks of rows, of a point of sale, and of recorded histories.

**How it showed.** A confined device listed rows that no edge had. A new token derived views from the old slice. A revoked input froze a granted view. Own writes were missing from views with a left join, a membership, or a claim on only one side of a join, from any view after `apply` or an unrelated grant, and until the first sync after the first write. A view that gained a local table ignored it. A first download across a split brought a deleted row back.

**Cause.** Four functions each decided a part, and each forgot a condition that another knew.

**Fix.** `flow/holder/sources.rs` has the one rule, and everything that changes an input asks it again.

- A held view is derived by the definition under which it is held, rebased by column name on the application's own tables (`view/derivable.rs`). A subquery becomes a left join.
- Conditions follow a join's equalities, also from one side's filter to the other side (`rows/policies.rs`). The policies are those under which the rows were sent.
- A first download must have the edits of whatever it takes the place of.
- A device fetches the inputs that its role may read and write (`device/inputs.rs`). `check` names each view that can never show a role's own rows.

| Option, against going back | Why not |
|---|---|
| Compare the frontiers of the view and its inputs at each choice | A sync that breaks off between the two would hide own writes at the next start. |
| The same, with a stored flag once they have matched | One more record, for the same result. |

Fetched inputs are kept apart from subscriptions. Otherwise a revoked table that the application never asked for would end every sync as `denied`.

**Tests.** `protocol/tests/device/sources.rs` holds a tablet's offline views against what edges then send, under random tokens, files and updates. The cases are `view-is-derived-from-part-of-a-confined-table` and its neighbours.
That test found one more fault in the fix: a view stayed with the old claims for good if the new role could not read its inputs.

**Cost.** A role that may read and write a table fetches it with any view of it. The device stores the claims of its confined tables. At first it did not, and an independent check saw a start with a new token take a view back (`restart-with-new-claims-takes-a-view-back`).

**Also.** A new token did not have the next sync look up the device's last adds, so a new slice could be current without them (`new-slice-is-current-without-the-phones-own-adds`). And `unsubscribe` passed over a table that devices write (`unsubscribe-keeps-a-table-that-devices-write`).
