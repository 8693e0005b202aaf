# Lesser faults of tables that devices write

**Found by** independent cases, each of which is its test.

| Case | Cause | Fix, and its cost |
|---|---|---|
| `closed-days-rows-stay-in-current-pages` | Only the sweep removed a closed day's rows. | An edge's reads begin after the closed days, and closing passes over that day's rows once. Views that are sent to devices still wait for the sweep. |
| `piled-versions-of-rows-stall-an-edge` | A batch that named over 2 MB of rows left a version beside every one, and a sweep's budget counted only their bytes. | The smallest rows are rewritten first, and the budget counts the versions too. The case's forged write is now declined, so it sends a real one. |
| `deleted-value-stays-in-the-copy-of-the-outbox` | The copy was renewed only after a delete, and a blanked page was a put. | It is deleted first. So a sync after a row write rewrites the copy. |
| `new-column-brings-back-rows-erased-from-the-export`, `new-column-undoes-exported-rows-after-a-restore` | A new column wrote every row again from its state. | It updates only that column, in the rows that are there. |
| `new-column-ends-an-exporter-that-does-not-own-the-table`, `earlier-exporter-makes-a-new-column-end-the-export` | The exporter went by its own note of the columns. | It asks the database. |
| `spare-exporter-leaves-a-new-column-null-for-good` | PostgreSQL was given no default. | It is. |
| `export-lacks-a-row-for-good-after-an-earlier-exporter` | `cd8b256e`'s exporter drops an insert that today's edges keep. | The first start after it reads the tables from an edge. |
| `one-refused-row-among-large-ones-stops-the-export` | Rows were sifted by the thousand, whatever their size. | By 256 KB. |
| `new-column-with-a-computed-default-is-null` | The plan and the refusal knew only constant defaults. | They say which rows show `NULL`. Those still do: no edge can know when an old row was written. |
| `stamps-update-of-an-undone-row-is-safe-and-unreported` | A commit judged its rows only beforehand, when the insert might still come. | Such a stamp is judged again once it is committed. |
| `take-over-in-a-split-loses-the-rows-of-one-side` | Each side of a split is current. | The tables are read at each start, until an edge that reaches every other has answered. |
| `overruled-call-that-was-saved-again-is-listed-as-refused` | The device noted no verdict on a write that the application had replaced. | It does if the call is declined. |
| `manual-on-rows-is-untrue`, `messages-about-rows-mislead` | Five statements and six messages | Corrected. An update may repeat its key, and a test runs the manual's snippets. |
