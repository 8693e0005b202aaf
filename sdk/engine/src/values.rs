//! Values as they cross to and from JavaScript. `sdk/javascript/src/values.ts` is the other side.
//!
//! Invariant: a value arrives exactly, or is refused. So numbers come as text, and the column's type
//! decides what they are.

use std::collections::BTreeMap;

use base64::{Engine, prelude::BASE64_STANDARD};
use driftwood_device::{Columns, Error};
use driftwood_flow::{Column, Key, Relation, Type, Value};
use serde::Deserialize;

/// Beyond this a `number` may already have been rounded.
const SAFE_INTEGER_MAX: u64 = (1 << 53) - 1;

/// A value, under the name of its type in JavaScript.
#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Given {
    Null,
    Boolean(bool),
    Number(String),
    Bigint(String),
    String(String),
    /// In base 64.
    Bytes(String),
}

/// The first byte of a value on its way to JavaScript.
enum Tag {
    Null,
    False,
    True,
    Integer,
    Real,
    Text,
    Bytes,
}

/// The values of the leading columns of `relation`.
pub fn key<'a, S>(
    relation: &Relation,
    given: impl IntoIterator<Item = &'a Given>,
) -> Result<Key, Error<S>> {
    let (mut columns, mut values) = (relation.columns.iter(), Vec::new());
    for given in given {
        let column = columns.next().ok_or_else(|| Error::WrongPlace(relation.name.clone()))?;
        values.push(of_column(relation, column, given)?);
    }
    Ok(Key::new(values))
}

/// A parameter has no column, so its own type decides. A whole `number` is an integer.
pub fn parameter(given: &Given) -> Result<Value, String> {
    let ty = match given {
        Given::Null | Given::Boolean(_) => Type::Bool,
        Given::Number(text) if text.parse::<i128>().is_err() => Type::Real,
        Given::Number(_) | Given::Bigint(_) => Type::Int,
        Given::String(_) => Type::Text,
        Given::Bytes(_) => Type::Bytes,
    };
    convert(given, ty)
}

/// The values of the columns of `table` that are named.
pub fn columns<S>(table: &Relation, given: &BTreeMap<String, Given>) -> Result<Columns, Error<S>> {
    let named = |(name, given): (&String, _)| {
        let unknown = || Error::UnknownColumn { table: table.name.clone(), column: name.clone() };
        let column = &table.columns[table.column(name).ok_or_else(unknown)?];
        Ok((name.clone(), of_column(table, column, given)?))
    };
    given.iter().map(named).collect()
}

fn of_column<S>(relation: &Relation, column: &Column, given: &Given) -> Result<Value, Error<S>> {
    let wrong = |why| Error::Config(format!("`{}` of `{}`: {why}", column.name, relation.name));
    convert(given, column.ty).map_err(wrong)
}

pub fn integer(given: &Given) -> Result<i64, String> {
    match given {
        Given::Bigint(text) => text.parse().or(Err(format!("{text} does not fit 64 bits"))),
        Given::Number(text) => {
            let safe = text.parse().ok().filter(|it: &i64| it.unsigned_abs() <= SAFE_INTEGER_MAX);
            safe.ok_or(format!("{text} is no safe integer; give a whole number, or a bigint"))
        }
        _ => Err("give a bigint or a whole number".into()),
    }
}

fn convert(given: &Given, ty: Type) -> Result<Value, String> {
    let parse = |text| ty.parse(text).map_err(|cause| cause.to_string());
    match (given, ty) {
        (Given::Null, _) => Ok(Value::Null),
        (_, Type::Int) => integer(given).map(Value::Int),
        (Given::Boolean(value), Type::Bool) => Ok((*value).into()),
        (Given::Number(text), Type::Real) => {
            let number = text.parse::<f64>().map_err(|cause| cause.to_string())?;
            Ok(Value::Real(number.try_into()?))
        }
        (Given::String(text), Type::Text) => Ok(text.as_str().into()),
        (Given::Bytes(text), Type::Bytes) => {
            let bytes = BASE64_STANDARD.decode(text).map_err(|cause| cause.to_string())?;
            Ok(bytes.as_slice().into())
        }
        (Given::Bigint(text), Type::Numeric) => parse(text),
        (Given::String(text), _) if Type::LOGICAL.contains(&ty) => parse(text),
        _ => Err(format!("give a {} for this {ty}", name_in_typescript(ty))),
    }
}

/// What a value of this type arrives as.
pub fn name_in_typescript(ty: Type) -> &'static str {
    match ty {
        Type::Bool => "boolean",
        Type::Int => "bigint",
        Type::Real => "number",
        Type::Bytes => "Uint8Array",
        Type::Text | Type::Date | Type::Timestamp | Type::Numeric | Type::Uuid => "string",
    }
}

/// Appends a tag, and then eight bytes of a number or a [field](push_field).
pub fn encode(value: &Value, out: &mut Vec<u8>) {
    let mut push = |tag: Tag, bytes: &[u8]| {
        let is_field = matches!(tag, Tag::Text | Tag::Bytes);
        out.push(tag as u8);
        if is_field { push_field(out, bytes) } else { out.extend(bytes) }
    };
    match value {
        Value::Null => push(Tag::Null, &[]),
        Value::Bool(value) => push(if *value { Tag::True } else { Tag::False }, &[]),
        Value::Int(value) => push(Tag::Integer, &value.to_le_bytes()),
        Value::Real(value) => push(Tag::Real, &value.get().to_le_bytes()),
        Value::Text(text) => push(Tag::Text, text.as_bytes()),
        Value::Bytes(bytes) => push(Tag::Bytes, bytes),
        logical => push(Tag::Text, logical.logical_text().unwrap_or_default().as_bytes()),
    }
}

/// Appends `bytes`, behind four bytes of their length.
pub fn push_field(out: &mut Vec<u8>, bytes: &[u8]) {
    out.extend((bytes.len() as u32).to_le_bytes());
    out.extend(bytes);
}

/// Takes a [field](push_field) from the start of `bytes`.
pub fn take_field<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = u32::from_le_bytes(bytes.split_off(..4)?.try_into().ok()?);
    bytes.split_off(..length as usize)
}
