//! Values, rows and writes, as they cross to another language.

use driftwood::{Key, Row, TallyOp};

/// What one column of one row holds.
#[derive(uniffi::Enum)]
pub enum Value {
    /// No value.
    Null,
    /// `BOOLEAN`.
    Bool(bool),
    /// `BIGINT`.
    Integer(i64),
    /// `DOUBLE PRECISION`.
    Real(f64),
    /// `TEXT`.
    Text(String),
    /// `BYTEA`.
    Bytes(Vec<u8>),
}

/// Some rows of a variable or view.
#[derive(uniffi::Record)]
pub struct Rows {
    /// The names of the columns.
    pub columns: Vec<String>,
    /// Each row's values, in the order of the columns.
    pub values: Vec<Vec<Value>>,
}

/// One write to one key of a counter, set, flag, maximum or minimum.
#[derive(uniffi::Record)]
pub struct Write {
    /// What to do.
    pub operation: Operation,
    /// The variable's name.
    pub variable: String,
    /// A value for each column of the key.
    pub key: Vec<Value>,
    /// What to add or offer.
    #[uniffi(default = 1)]
    pub number: i64,
}

/// What a write does.
#[derive(Clone, Copy, uniffi::Enum)]
#[repr(C)]
pub enum Operation {
    /// Adds the number to a counter.
    Add,
    /// Puts the key in a set, or raises its flag.
    Insert,
    /// Takes the key out of a set, if this device knows it to be there.
    Remove,
    /// Offers the number to a maximum or a minimum.
    Offer,
}

impl Rows {
    pub(crate) fn new(columns: &[String], rows: impl IntoIterator<Item = Row>) -> Self {
        let values = rows.into_iter().map(|row| row.iter().map(Value::from).collect());
        Self { columns: columns.to_vec(), values: values.collect() }
    }
}

pub(crate) fn key(values: &[Value]) -> Key {
    Key::new(values.iter().map(driftwood::Value::from))
}

impl<'a> From<&'a Write> for driftwood::Write<'a> {
    fn from(write: &'a Write) -> Self {
        let operation = match write.operation {
            Operation::Add => TallyOp::Add(write.number),
            Operation::Insert => TallyOp::Insert,
            Operation::Remove => TallyOp::Remove,
            Operation::Offer => TallyOp::Offer(write.number),
        };
        Self::new(&write.variable, key(&write.key), operation)
    }
}

impl From<&driftwood::Value> for Value {
    fn from(value: &driftwood::Value) -> Self {
        match value {
            driftwood::Value::Null => Self::Null,
            driftwood::Value::Bool(value) => Self::Bool(*value),
            driftwood::Value::Int(value) => Self::Integer(*value),
            driftwood::Value::Real(value) => Self::Real(value.get()),
            driftwood::Value::Text(text) => Self::Text(text.as_str().into()),
            driftwood::Value::Bytes(bytes) => Self::Bytes(bytes.to_vec()),
        }
    }
}

impl From<&Value> for driftwood::Value {
    fn from(value: &Value) -> Self {
        match value {
            Value::Null => Self::Null,
            Value::Bool(value) => (*value).into(),
            Value::Integer(value) => (*value).into(),
            Value::Real(value) => (*value).into(),
            Value::Text(text) => text.as_str().into(),
            Value::Bytes(bytes) => bytes.as_slice().into(),
        }
    }
}
