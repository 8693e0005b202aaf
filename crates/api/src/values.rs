//! Values, keys and rows as JSON. Nothing is coerced: a wrong type is an error that names its column.

use base64::{Engine, prelude::BASE64_STANDARD};
use driftwood_flow::{Column, Key, Relation, Row, Type, Value};
use serde_json::Value as Json;

/// A row, or some of its columns, by name.
pub type JsonRow = serde_json::Map<String, Json>;

/// The values of a key's columns, in order.
pub type JsonKey = Vec<Json>;

/// A value as JSON.
pub fn value_to_json(value: &Value) -> Json {
    match value {
        Value::Null => Json::Null,
        Value::Bool(value) => (*value).into(),
        Value::Int(value) => (*value).into(),
        Value::Real(value) => value.get().into(),
        Value::Text(text) => text.as_str().into(),
        Value::Bytes(bytes) => BASE64_STANDARD.encode(&**bytes).into(),
        logical => logical.logical_text().into(),
    }
}

/// A row of `relation` as JSON.
pub fn row_to_json(relation: &Relation, row: &[Value]) -> JsonRow {
    let names = relation.columns.iter().map(|column| column.name.clone());
    names.zip(row.iter().map(value_to_json)).collect()
}

/// The JSON for a value that was typed without quotes, as in a URL or on a command line.
pub fn value_from_text(ty: Type, text: &str) -> Json {
    match ty {
        Type::Bool | Type::Int | Type::Real => text.parse().unwrap_or_else(|_| text.into()),
        _ => text.into(),
    }
}

/// A whole row, with defaults for the columns left out.
pub fn row_from_json(relation: &Relation, json: &JsonRow) -> Result<Row, String> {
    row_from_json_with(relation, json, |column| column.default.clone())
}

/// The same, where `default_of` gives those.
pub fn row_from_json_with(
    relation: &Relation,
    json: &JsonRow,
    default_of: impl Fn(&Column) -> Value,
) -> Result<Row, String> {
    let mut values: Vec<_> = relation.columns.iter().map(default_of).collect();
    for (position, value) in columns_from_json(relation, json)? {
        values[position] = value;
    }
    let mut cells = relation.columns.iter().zip(&values);
    match cells.find(|(column, value)| !column.nullable && **value == Value::Null) {
        Some((column, _)) => Err(format!("column {} needs a value", column.name)),
        None => Ok(Row::new(values)),
    }
}

/// Some columns, by position.
pub fn columns_from_json(
    relation: &Relation,
    json: &JsonRow,
) -> Result<Vec<(usize, Value)>, String> {
    let cell = |(name, json): (&String, &Json)| {
        let position = (relation.column(name))
            .ok_or_else(|| format!("{} has no column {name:?}", relation.name))?;
        Ok((position, value_from_json(&relation.columns[position], json)?))
    };
    json.iter().map(cell).collect()
}

/// A key that may be written.
pub fn whole_key_from_json(relation: &Relation, json: &[Json]) -> Result<Key, String> {
    let key = key_from_json(relation, json)?;
    if relation.accepts_key(&key) {
        return Ok(key);
    }
    let (name, columns, bytes) = (&relation.name, relation.key_len, Relation::KEY_BYTES_MAX);
    Err(format!("the key of {name} has {columns} column(s), and at most {bytes} bytes"))
}

/// A key, or its first columns.
pub fn key_from_json(relation: &Relation, json: &[Json]) -> Result<Key, String> {
    if json.len() > relation.key_len {
        return Err(format!("the key of {} has {} column(s)", relation.name, relation.key_len));
    }
    let values = relation.columns.iter().zip(json).map(|(c, json)| value_from_json(c, json));
    values.collect::<Result<Vec<_>, _>>().map(Key::new)
}

/// A value for `column`.
pub fn value_from_json(column: &Column, json: &Json) -> Result<Value, String> {
    let (value, expected) = match column.ty {
        _ if json.is_null() && column.nullable => return Ok(Value::Null),
        Type::Bool => (json.as_bool().map(Value::from), "true or false"),
        Type::Int => (json.as_i64().map(Value::from), "an integer that fits 64 bits"),
        Type::Real if is_rounded(json) => {
            (None, "an integer that it can hold exactly, or a fraction")
        }
        Type::Real => (json.as_f64().map(Value::from), "a number"),
        Type::Text => (json.as_str().map(Value::from), "a string"),
        Type::Bytes => {
            let bytes = json.as_str().and_then(|text| BASE64_STANDARD.decode(text).ok());
            (bytes.as_deref().map(Value::from), "a string in base64")
        }
        _ => {
            let explain =
                |cause| format!("column {} is {}: {cause}", column.name, column.type_name());
            return logical_from_json(column, json).map_err(explain);
        }
    };
    value.ok_or_else(|| format!("column {} is {}: give {expected}", column.name, column.ty))
}

fn logical_from_json(column: &Column, json: &Json) -> Result<Value, String> {
    let parsed = match json {
        Json::String(text) => column.ty.parse(text),
        // A JSON number with a fraction has been through a double, which may have changed its digits.
        Json::Number(number) if column.ty == Type::Numeric && !number.is_f64() => {
            column.ty.parse(&number.to_string())
        }
        _ => return Err(format!("give a string, such as {}", value_to_json(&column.ty.example()))),
    };
    let value = parsed.map_err(|cause| cause.to_string())?;
    match column.precision_exceeded_by(&value) {
        None => Ok(value),
        Some(precision) => {
            let (before, after) = (precision.digits() - precision.scale(), precision.scale());
            Err(format!("give at most {before} digits before the point, and {after} after it"))
        }
    }
}

/// Whether `json` is an integer that no double stands for. JavaScript writes a large double as its
/// shortest digits and then zeros, so that spelling stands for it too.
pub fn is_rounded(json: &Json) -> bool {
    let Some(real) = json.as_f64().filter(|_| !json.is_f64()) else { return false };
    ![format!("{real:.0}"), real.to_string()].contains(&json.to_string())
}
