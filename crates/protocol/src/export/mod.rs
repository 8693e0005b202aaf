//! The export: keeping tables outside the cluster equal to the exact totals of some tallies.
//!
//! Each keeper spools what it folds (`edge/spool/`). An exporter asks every edge for a [`Page`] of that,
//! so it gets each update about three times, cut and ordered in different ways. The destination therefore
//! keeps, as a book does, a mark for each writer: the stamps that it has counted. A [`Round`] adds only what
//! lies outside the marks. The totals and the marks are committed together, and only then is the edge
//! given the page's [`Receipt`], and drops the page.
//!
//! So an exporter has no state of its own. It may be killed at any time, and two may run at once, if the
//! destination runs their transactions one after the other.

mod entry;
mod page;
mod round;
mod rows;
mod series;

pub(crate) use entry::{Entry, Offset, Part};
pub use page::{Backlog, Destination, DrainRequest, ExportStatus, Page, Receipt};
pub use round::{Additions, ExportError, Round, WriterKey};
pub use rows::{RowsPage, RowsRequest};
pub use series::Series;
