# A closed day's delete lost to a fast clock

- **Found by** an independent case, `delete-of-a-closed-days-row-loses-to-a-fast-clock-in-silence`. `writes-to-a-closed-days-row-lose-their-order-behind-a-fast-clock` came with the fix.
- **How it showed.** A server's safe delete left the row in the export.
- **Cause.** The sweep had forgotten the row's time, so the delete bore only the edge's clock.
- **Fix.** Of an exported row whose time is still to come, the sweep keeps that time and no value, until it has come (`Edits::remnant`). To rank every write to a closed day above all earlier ones was rejected: a later insert by an offline phone would lose, with right clocks.
- **Cost.** Up to 4,096 keys of a table outlive their day at the edges, and each sweep passes over them. Rows of closed days that are not yet swept no longer reach a take-over.
