//! Rows for Python and writes from it, as pickles. UniFFI's bindings take microseconds of Python for each
//! value, while a pickle is read and written in C.

use driftwood::Row;
use serde::{Serialize, Serializer};

use crate::{Value, Write, error::DriftwoodError};

/// Some rows of a variable or view, for Python.
#[derive(uniffi::Record)]
pub struct PickledRows {
    /// The names of the columns.
    pub columns: Vec<String>,
    /// Each column's first value that is not null, which tells the type of the others.
    pub samples: Vec<Value>,
    /// A list for each column, of what lies inside each [`Value`].
    pub pickle: Vec<u8>,
}

impl PickledRows {
    pub(crate) fn new(columns: Vec<String>, rows: &[Row]) -> Self {
        let all = Vec::from_iter((0..columns.len()).map(|place| Column { rows, place }));
        let pickle = serde_pickle::to_vec(&all, Default::default()).expect("values are plain data");
        let sample = |column: &Column| column.values().find(|it| !matches!(it, Value::Null));
        let samples = all.iter().map(|column| sample(column).unwrap_or(Value::Null)).collect();
        Self { columns, samples, pickle }
    }
}

/// Each record is a tuple of its fields, and each variant a tuple of its name and its value.
pub(crate) fn writes(pickle: &[u8]) -> Result<Vec<Write>, DriftwoodError> {
    let writes = serde_pickle::from_slice(pickle, Default::default());
    writes.map_err(|cause| DriftwoodError::Invalid(cause.to_string()))
}

struct Column<'a> {
    rows: &'a [Row],
    place: usize,
}

impl Column<'_> {
    fn values(&self) -> impl Iterator<Item = Value> {
        self.rows.iter().map(|row| Value::from(&row[self.place]))
    }
}

impl Serialize for Column<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.values())
    }
}

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Null => serializer.serialize_none(),
            Self::Bool(value) => value.serialize(serializer),
            Self::Integer(value) | Self::Date(value) | Self::Timestamp(value) => {
                value.serialize(serializer)
            }
            Self::Real(value) => value.serialize(serializer),
            Self::Text(text) | Self::Numeric(text) => text.serialize(serializer),
            Self::Bytes(bytes) | Self::Uuid(bytes) => serializer.serialize_bytes(bytes),
        }
    }
}
