# Rows were ranked by lives

- **Found by** independent cases, and by the design review's model.
- **How it showed.** A safe insert vanished behind a delete that had not seen it (K1, K3, `device-forgets-its-rows-that-it-may-not-read`), or was replaced unreported (K2). An update deleted its row after a refusal or a restore, or landed on a rival's row. An insert that others had seen was called overruled (K8). The rule that was to mend this lost the 33rd writer, and rows beside `cd8b256e` (K163 to K165).
- **Cause and fix.** See [the rule for rows](../rule-for-rows.md), which has the costs too.
- **Tests.** `lattice/tests/lattice/row_state`, `protocol/tests/device/rows.rs`, and the cases named `*insert*`, `update-*` and `earlier-*`.

Four cases asserted the unreleased rule, in which an earlier insert outlives the delete of a later one. `deleted-later-insert-takes-a-safe-one-with-it` and `eight-earlier-inserts-undo-a-later-edit` now demand the later row and a report. `servers-safe-insert-is-lost-behind-eight` makes its insert last, behind 40 saves. `sale-behind-eight-inserts-still-counts-its-stock` demands that the whole call is listed, in place of a safe sync.

These had causes of their own, beside the rule:

| Case | Cause | Fix |
|---|---|---|
| `later-edit-of-a-device-row-loses-with-right-clocks` | An edge's clock had whole seconds, read after the turn's requests, and a row had one time. | Milliseconds, read first, and a time for each column |
| `edit-of-a-row-that-others-have-filled-blocks-a-phone-for-good`, `row-grown-apart-blocks-all-of-a-devices-writes` | Pricing refused the whole request. | Admission declines that call alone (`row_review.rs`). |
| `unnamed-cell-lets-a-phone-freeze-a-row` | The bound on times was tested on the join of all cells. | Each named write is tested alone. |
| `stamp-on-a-device-table-shows-half-of-an-earlier-write`, `row-that-outlives-one-lost-disk-is-never-exported` | A prepared update held its whole row. | It holds its own columns, and waits for the row. |
| `import-of-a-closed-days-rows-is-called-safe` | A commit counted expiries only in the stamp's batch. | The stamp lists those of its rows. |
| `safe-writes-to-a-closed-days-rows-miss-the-export` | The edge had forgotten the row, so a delete was nothing. | Such a delete takes any earlier insert. |
