//! Values and rows, laid out so that C and C# read them in place.

use std::{
    ffi::{CString, c_char, c_void},
    ptr,
};

use super::arguments::{list, utf8};
use crate::{Rows, Value, error::Result};

/// The type of a value.
#[derive(Clone, Copy)]
#[repr(C)]
pub enum DriftwoodType {
    /// No value.
    Null,
    /// `BOOLEAN`, in `integer`.
    Bool,
    /// `BIGINT`, in `integer`.
    Integer,
    /// `DOUBLE PRECISION`, in `real`.
    Real,
    /// `TEXT`, in `bytes`: UTF-8, with no zero at its end.
    Text,
    /// `BYTEA`, in `bytes`.
    Bytes,
    /// `DATE`, in `integer`: days since 1970-01-01.
    Date,
    /// `TIMESTAMPTZ`, in `integer`: microseconds since 1970 began in UTC.
    Timestamp,
    /// `NUMERIC`, in `bytes`: decimal text such as `-12.5`, with no zero byte at its end.
    Numeric,
    /// `UUID`, in `bytes`: sixteen, in the order in which they are written.
    Uuid,
}

/// What one column of one row holds. Only the fields that its type names are read.
#[repr(C)]
pub struct DriftwoodValue {
    /// Which of the other fields count.
    pub r#type: DriftwoodType,
    /// An integer, or 0 or 1.
    pub integer: i64,
    /// A number.
    pub real: f64,
    /// Text or bytes.
    pub bytes: *const u8,
    /// How many bytes.
    pub length: usize,
}

/// Some rows of a variable or view. They stay as they are until `driftwood_rows_free`.
#[repr(C)]
pub struct DriftwoodRows {
    /// How many rows there are.
    pub count: usize,
    /// How many columns each has.
    pub width: usize,
    /// The names of the columns.
    pub columns: *const *const c_char,
    /// Row after row: column `c` of row `r` is `values[r * width + c]`.
    pub values: *const DriftwoodValue,
    /// The library's own.
    pub owner: *mut c_void,
}

/// All that a [`DriftwoodRows`] points to.
struct Owner {
    values: Vec<DriftwoodValue>,
    columns: Vec<*const c_char>,
    _pointed_to: (Vec<Vec<Value>>, Vec<CString>),
}

/// Frees the rows, and leaves them empty.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftwood_rows_free(rows: Option<&mut DriftwoodRows>) {
    if let Some(rows) = rows.filter(|rows| !rows.owner.is_null()) {
        drop(unsafe { Box::from_raw(rows.owner.cast::<Owner>()) });
        (rows.count, rows.width, rows.owner) = (0, 0, ptr::null_mut());
    }
}

impl From<Rows> for DriftwoodRows {
    fn from(Rows { columns, values }: Rows) -> Self {
        let (count, width) = (values.len(), columns.len());
        assert!(values.iter().all(|row| row.len() == width), "C indexes the values by the width");
        let names = columns.into_iter().map(|name| CString::new(name).unwrap_or_default());
        let names: Vec<_> = names.collect();
        let owner = Box::new(Owner {
            values: values.iter().flatten().map(DriftwoodValue::from).collect(),
            columns: names.iter().map(|name| name.as_ptr()).collect(),
            _pointed_to: (values, names),
        });
        let (columns, values) = (owner.columns.as_ptr(), owner.values.as_ptr());
        Self { count, width, columns, values, owner: Box::into_raw(owner).cast() }
    }
}

/// Text and bytes are borrowed from the value.
impl From<&Value> for DriftwoodValue {
    fn from(value: &Value) -> Self {
        let (r#type, integer, real, bytes): (_, _, _, &[u8]) = match value {
            Value::Null => (DriftwoodType::Null, 0, 0.0, &[]),
            Value::Bool(value) => (DriftwoodType::Bool, (*value).into(), 0.0, &[]),
            Value::Integer(value) => (DriftwoodType::Integer, *value, 0.0, &[]),
            Value::Real(value) => (DriftwoodType::Real, 0, *value, &[]),
            Value::Text(text) => (DriftwoodType::Text, 0, 0.0, text.as_bytes()),
            Value::Bytes(bytes) => (DriftwoodType::Bytes, 0, 0.0, bytes),
            Value::Date(days) => (DriftwoodType::Date, *days, 0.0, &[]),
            Value::Timestamp(micros) => (DriftwoodType::Timestamp, *micros, 0.0, &[]),
            Value::Numeric(text) => (DriftwoodType::Numeric, 0, 0.0, text.as_bytes()),
            Value::Uuid(bytes) => (DriftwoodType::Uuid, 0, 0.0, bytes),
        };
        Self { r#type, integer, real, bytes: bytes.as_ptr(), length: bytes.len() }
    }
}

/// Copies a key, or a row.
pub(super) unsafe fn values(first: *const DriftwoodValue, count: usize) -> Result<Vec<Value>> {
    let copy = |value: &DriftwoodValue| {
        let bytes = || unsafe { list(value.bytes, value.length) };
        Ok(match value.r#type {
            DriftwoodType::Null => Value::Null,
            DriftwoodType::Bool => Value::Bool(value.integer != 0),
            DriftwoodType::Integer => Value::Integer(value.integer),
            DriftwoodType::Real => Value::Real(value.real),
            DriftwoodType::Text => Value::Text(utf8(bytes()?)?.into()),
            DriftwoodType::Bytes => Value::Bytes(bytes()?.into()),
            DriftwoodType::Date => Value::Date(value.integer),
            DriftwoodType::Timestamp => Value::Timestamp(value.integer),
            DriftwoodType::Numeric => Value::Numeric(utf8(bytes()?)?.into()),
            DriftwoodType::Uuid => Value::Uuid(bytes()?.into()),
        })
    };
    unsafe { list(first, count) }?.iter().map(copy).collect()
}
