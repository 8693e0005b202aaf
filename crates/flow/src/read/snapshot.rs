//! A relation's rows at one moment, for another thread to read.
//!
//! Invariant: taking one builds no row of a product, and decodes none of a device table. So it costs
//! a pointer for each stored row, and the rest is done as it is read.

use std::sync::Arc;

use super::{Rows, product::product, sorted::RowIter};
use crate::{
    Budget, Relation, Row, Spent, Value, budget::text_bytes, graph::Tuple, rows::versions,
    view::factors::Layout,
};

/// What it costs to find one stored row.
const ROW_STEPS: u64 = 4;

/// From [`Rows::snapshot`].
pub struct Snapshot {
    factors: Vec<Arc<Vec<Row>>>,
    layout: Layout,
    /// If its only factor has the versions of this table's rows.
    device_table: Option<Relation>,
    bytes: u64,
}

impl Rows<'_> {
    /// Those whose leading columns are `key`, unless keeping them takes more than the `budget`.
    pub fn snapshot(&self, key: &[Value], budget: &mut Budget) -> Result<Snapshot, Spent> {
        let (mut factors, mut bytes) = (Vec::new(), 0);
        for (factor, part) in self.factors.iter().zip(self.parts(key)) {
            let mut rows = Vec::new();
            for row in factor.stored(part) {
                let own_bytes = if row.is_shared() { 0 } else { row.weight_bytes() };
                let row_bytes = size_of::<Row>() as u64 + own_bytes;
                budget.spend(ROW_STEPS, row_bytes)?;
                bytes += row_bytes;
                rows.push(row);
            }
            factors.push(Arc::new(rows));
        }
        let device_table = self.factors[0].device_table().cloned();
        Ok(Snapshot { factors, layout: self.layout.clone(), device_table, bytes })
    }
}

impl Snapshot {
    /// The memory that it takes beside the replica's, with that of its widest row when it is read.
    pub fn bytes(&self) -> u64 {
        let widest = |rows: &Arc<Vec<Row>>| rows.iter().map(|it| text_bytes(it)).max().unwrap_or(0);
        self.bytes + self.factors.iter().map(widest).sum::<u64>()
    }

    /// The rows, in order.
    pub fn into_rows(self) -> impl Iterator<Item = Row> + Send {
        self.into_keys().flatten()
    }

    /// The same, with `None` for each deleted key of a device table.
    pub(crate) fn into_keys(self) -> Box<dyn Iterator<Item = Option<Row>> + Send> {
        let Self { factors, layout, device_table, .. } = self;
        let count = factors.len();
        let open = move |factor: usize| -> RowIter {
            let rows = factors[factor].clone();
            Box::new((0..rows.len()).map(move |at| rows[at].clone()))
        };
        match device_table {
            Some(table) => Box::new(versions::shown(table, open(0))),
            None if count == 1 => Box::new(open(0).map(Some)),
            None => Box::new(product(count, layout, open).map(Some)),
        }
    }

    pub(crate) fn is_decoded(&self) -> bool {
        self.device_table.is_some()
    }

    pub(crate) fn is_product(&self) -> bool {
        self.factors.len() > 1
    }
}
