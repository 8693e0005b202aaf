//! The row writes in a device's batch.
//!
//! A row write is an update whose cell has the row's key and the write's state, and which no book counts.
//! So it is stamped, limited, judged and exported as any other. See [`super::calls`] for how it is taken.

use driftwood_flow::{App, RowWrite};

use crate::Cell;

/// Whether a cell is no row write, or one whose columns and values `app` knows.
pub(super) fn is_known(cell: &Cell, app: &App) -> bool {
    app.get(cell.tally).filter(|it| it.is_device_table()).is_none_or(|table| {
        RowWrite::decode(cell.tally, &cell.key).is_some_and(|it| it.check(table).is_ok())
    })
}
