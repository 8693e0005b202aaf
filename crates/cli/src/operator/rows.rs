//! Keys and rows, from words on a command line and to tables. The edge checks their types.

use anyhow::{Context, Result};
use driftwood_client::api::{ColumnSchema, JsonKey, JsonRow, RelationSchema, value_from_text};
use serde_json::Value as Json;

use crate::table::{cell, table};

pub fn parse_key(relation: &RelationSchema, text: Option<&str>) -> Result<JsonKey> {
    let columns = relation.columns.iter().take(relation.key_len.max(1));
    crate::key::parse(&Vec::from_iter(columns.map(|it| it.ty)), text)
}

/// Columns from words such as `cap=100`. A column that may be null takes `NULL`.
pub fn parse_columns(relation: &RelationSchema, words: &[String]) -> Result<JsonRow> {
    let parse = |word: &String| {
        let (name, text) =
            word.split_once('=').with_context(|| format!("`{word}` should be COLUMN=VALUE"))?;
        let column = column(relation, name)?;
        let is_null = column.nullable && text == "NULL";
        Ok((name.to_owned(), if is_null { Json::Null } else { value_from_text(column.ty, text) }))
    };
    words.iter().map(parse).collect()
}

pub fn column<'a>(relation: &'a RelationSchema, name: &str) -> Result<&'a ColumnSchema> {
    let known = || headings(relation).join(", ");
    let column = relation.columns.iter().find(|column| column.name == name);
    column.with_context(|| format!("{} has no column {name}; it has {}", relation.name, known()))
}

pub fn rows_table(relation: &RelationSchema, rows: &[JsonRow]) -> String {
    table(headings(relation), rows.iter().map(|row| cells(relation, row)))
}

pub fn headings(relation: &RelationSchema) -> Vec<&str> {
    relation.columns.iter().map(|column| &*column.name).collect()
}

/// A row's values, in the order of its columns.
pub fn cells(relation: &RelationSchema, row: &JsonRow) -> Vec<String> {
    headings(relation).into_iter().map(|name| json_cell(row.get(name))).collect()
}

pub fn json_cell(value: Option<&Json>) -> String {
    match value {
        Some(Json::String(text)) => cell(text),
        Some(Json::Null) | None => "NULL".into(),
        Some(other) => cell(other),
    }
}
