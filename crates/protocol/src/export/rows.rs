//! The rows of a device table as one edge has them.
//!
//! A spool has only writes, and an update or a delete means nothing without the row that it was made on.

use bytes::Bytes;
use driftwood_flow::{Calendar, Key, RelationId, Row, RowWrite};
use driftwood_lattice::DotSet;
use serde::{Deserialize, Serialize};

use crate::{WireError, stored};

/// Asks for some `keys` of `table`, or else for those that follow `after`, or for its first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowsRequest {
    /// The device table.
    pub table: RelationId,
    /// The last key of the page before.
    pub after: Option<Key>,
    /// The page has the first of these, in this order, even those that the edge knows nothing of.
    pub keys: Option<Vec<Key>>,
}

/// Some keys in order, deleted ones too. It has none only if none is left.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowsPage {
    /// Names the cluster's last restore.
    pub restoration: u64,
    /// The edge has no rows of the days that this closes.
    pub calendar: Calendar,
    /// Each is an [encoded](RowWrite::encode) state.
    pub rows: Vec<Row>,
    /// All the edits that the edge has.
    pub seen: DotSet,
}

impl RowsRequest {
    /// The request as bytes.
    pub fn encode(&self) -> Bytes {
        stored::encode(self)
    }

    /// Reads what [`Self::encode`] wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self, WireError> {
        stored::decode_padded(bytes)
    }
}

impl RowsPage {
    /// The page as bytes.
    pub fn encode(&self) -> Bytes {
        stored::encode(self)
    }

    /// Reads what [`Self::encode`] wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self, WireError> {
        stored::decode_padded(bytes)
    }

    /// The state of each key.
    pub fn states(&self, table: RelationId) -> Result<Vec<RowWrite>, WireError> {
        self.rows.iter().map(|it| RowWrite::decode(table, it).ok_or(WireError::Malformed)).collect()
    }
}
