//! Values, rows and writes, as they cross to another language.

use std::collections::BTreeSet;

use driftwood::flow::{ParseValueError, Real};
use driftwood::{Columns, Date, Key, Row, TallyOp, Timestamp, Undelivered, WriteId};
use serde::Deserialize;

use crate::error::{DriftwoodError, Result};

/// What one column of one row holds.
#[derive(uniffi::Enum, Deserialize)]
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
    Bytes(#[serde(with = "serde_bytes")] Vec<u8>),
    /// `DATE`, as days since 1970-01-01.
    Date(i64),
    /// `TIMESTAMPTZ`, as microseconds since 1970 began in UTC.
    Timestamp(i64),
    /// `NUMERIC`, in decimal.
    Numeric(String),
    /// `UUID`, as sixteen bytes in the order in which they are written.
    Uuid(#[serde(with = "serde_bytes")] Vec<u8>),
}

/// Some rows of a variable or view.
#[derive(uniffi::Record)]
pub struct Rows {
    /// The names of the columns.
    pub columns: Vec<String>,
    /// Each row's values, in the order of the columns.
    pub values: Vec<Vec<Value>>,
}

/// One write to one row of a table, or to one key of a counter, set, flag, maximum or minimum.
#[derive(uniffi::Record, Deserialize)]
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
    /// What to put in a row.
    #[uniffi(default = [])]
    pub columns: Vec<NamedValue>,
}

/// What to put in one column of a row.
#[derive(uniffi::Record, Deserialize)]
pub struct NamedValue {
    /// The column's name.
    pub name: String,
    /// Its new value.
    pub value: Value,
}

/// What a write does.
#[derive(Clone, Copy, uniffi::Enum, Deserialize)]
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
    /// Puts a row with the columns in a table, in place of any with its key. The write's own key is empty.
    InsertRow,
    /// Changes the columns of the row with the key, which this device must hold.
    UpdateRow,
    /// Removes the row with the key, if this device holds it.
    DeleteRow,
}

impl Rows {
    pub(crate) fn new(columns: &[String], rows: impl IntoIterator<Item = Row>) -> Self {
        let values = rows.into_iter().map(|row| row.iter().map(Value::from).collect());
        Self { columns: columns.to_vec(), values: values.collect() }
    }

    /// A key that is shorter than the longest is filled up with nulls. The row of `doubt` has no
    /// operation, since the device may no longer have that write. What is written to a column of
    /// a table follows the keys, under `new_` and the column's name.
    pub(crate) fn of_undelivered(writes: &[Undelivered], doubt: Option<WriteId>) -> Self {
        let key_len = writes.iter().map(|write| write.key.len()).max().unwrap_or(0);
        let columns = ["write", "reason", "operation", "variable", "number"].map(String::from);
        let columns = columns.into_iter().chain((1..=key_len).map(|place| format!("key{place}")));
        let names = BTreeSet::from_iter(writes.iter().flat_map(|it| &it.columns).map(|it| &it.0));
        let columns = columns.chain(names.iter().map(|name| format!("new_{name}")));
        let row = |it: &Undelivered| {
            let Undelivered { write, reason, tally, key, op, operation, columns } = it;
            let mut row = vec![Value::Integer(write.0.cast_signed())];
            row.extend([reason.name(), operation, tally].map(|text| Value::Text(text.into())));
            row.push(op.number().map_or(Value::Null, Value::Integer));
            row.extend((0..key_len).map(|place| key.get(place).map_or(Value::Null, Value::from)));
            let written = |name| columns.iter().find(|it| it.0 == name).map(|it| (&it.1).into());
            row.extend(names.iter().map(|name| written(name.as_str()).unwrap_or(Value::Null)));
            row
        };
        let mut values = Vec::from_iter(writes.iter().map(row));
        if let Some(WriteId(write)) = doubt {
            let mut row = vec![Value::Integer(write.cast_signed())];
            row.extend(["in_doubt", "", ""].map(|text| Value::Text(text.into())));
            row.extend((0..=key_len + names.len()).map(|_| Value::Null));
            values.insert(writes.partition_point(|it| it.write.0 < write), row);
        }
        Self { columns: columns.collect(), values }
    }
}

pub(crate) fn key(values: &[Value]) -> Result<Key> {
    let mut failure = None;
    let convert =
        |value: &Value| value.try_into().map_err(|it| failure = Some(it)).unwrap_or_default();
    let key = Key::new(values.iter().map(convert));
    failure.map_or(Ok(key), Err)
}

pub(crate) fn columns(columns: &[NamedValue]) -> Result<Columns> {
    columns.iter().map(|it| Ok((it.name.clone(), (&it.value).try_into()?))).collect()
}

impl TryFrom<&Write> for driftwood::Operation {
    type Error = DriftwoodError;

    fn try_from(write: &Write) -> Result<Self> {
        let (name, key) = (write.variable.clone(), key(&write.key)?);
        if !write.columns.is_empty()
            && !matches!(write.operation, Operation::InsertRow | Operation::UpdateRow)
        {
            return Err(DriftwoodError::Invalid(
                "only an insert or an update of a row takes columns".into(),
            ));
        } else if !write.key.is_empty() && matches!(write.operation, Operation::InsertRow) {
            return Err(DriftwoodError::Invalid(
                "an insert of a row takes its key among the columns".into(),
            ));
        }
        let operation = match write.operation {
            Operation::InsertRow => return Ok(Self::Insert(name, columns(&write.columns)?)),
            Operation::UpdateRow => return Ok(Self::Update(name, key, columns(&write.columns)?)),
            Operation::DeleteRow => return Ok(Self::Delete(name, key)),
            Operation::Add => TallyOp::Add(write.number),
            Operation::Insert => TallyOp::Insert,
            Operation::Remove => TallyOp::Remove,
            Operation::Offer => TallyOp::Offer(write.number),
        };
        Ok(Self::Tally(name, key, operation))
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
            driftwood::Value::Date(date) => Self::Date(date.days()),
            driftwood::Value::Timestamp(time) => Self::Timestamp(time.micros()),
            driftwood::Value::Numeric(number) => Self::Numeric(number.to_string()),
            driftwood::Value::Uuid(uuid) => Self::Uuid(<[u8; 16]>::from(uuid.clone()).into()),
        }
    }
}

impl TryFrom<&Value> for driftwood::Value {
    type Error = DriftwoodError;

    fn try_from(value: &Value) -> Result<Self> {
        let invalid = |cause: ParseValueError| DriftwoodError::Invalid(cause.to_string());
        Ok(match value {
            Value::Null => Self::Null,
            Value::Bool(value) => (*value).into(),
            Value::Integer(value) => (*value).into(),
            Value::Real(value) => Self::Real(
                Real::try_from(*value).map_err(|why| DriftwoodError::Invalid(why.into()))?,
            ),
            Value::Text(text) => text.as_str().into(),
            Value::Bytes(bytes) => bytes.as_slice().into(),
            Value::Date(days) => Date::try_from(*days).map_err(invalid)?.into(),
            Value::Timestamp(micros) => Timestamp::try_from(*micros).map_err(invalid)?.into(),
            Value::Numeric(text) => Self::Numeric(text.parse().map_err(invalid)?),
            Value::Uuid(bytes) => match <[u8; 16]>::try_from(bytes.as_slice()) {
                Ok(bytes) => Self::Uuid(bytes.into()),
                Err(_) => return Err(DriftwoodError::Invalid("a UUID has 16 bytes".into())),
            },
        })
    }
}
