//! `insert`, `update` and `delete`, for the rows of a table.

use anyhow::{Context, Result, anyhow, ensure};
use driftwood::{Columns, Device, Operation, flow::Relation};
use driftwood_edge::api::{value_from_json, value_from_text};
use serde_json::{Value as Json, json};

use super::action::{json_rows, parse_key, relation};
use crate::{answer::Answer, table::rows_table, text::counted};

pub fn insert(device: &Device, table: String, words: &[String]) -> Result<Answer> {
    let relation = device_table(device, &table)?;
    write(device, relation, vec![Operation::Insert(table, parse_columns(relation, words)?)])
}

pub fn update(device: &Device, table: String, key: &str, words: &[String]) -> Result<Answer> {
    let relation = device_table(device, &table)?;
    let (key, columns) = (parse_key(relation, Some(key))?, parse_columns(relation, words)?);
    write(device, relation, vec![Operation::Update(table, key, columns)])
}

pub fn delete(device: &Device, table: &str, keys: &[String]) -> Result<Answer> {
    let relation = device_table(device, table)?;
    ensure!(!keys.is_empty(), "give the key of each row to delete");
    let delete = |key: &String| Ok(Operation::delete(table, parse_key(relation, Some(key))?));
    write(device, relation, keys.iter().map(delete).collect::<Result<_>>()?)
}

fn device_table<'a>(device: &'a Device, name: &str) -> Result<&'a Relation> {
    let table = Some(relation(device, name)?).filter(|it| it.is_device_table());
    Ok(table.ok_or_else(|| driftwood::DeviceError::NotForDevices(name.into()))?)
}

fn write(device: &Device, table: &Relation, operations: Vec<Operation>) -> Result<Answer> {
    let (count, before) = (operations.len(), device.status()?.saved);
    let (saved, inserted) = device.apply(operations).map(|(write, rows)| (write.0, rows))?;
    let written = if table.is_local() { count } else { saved.saturating_sub(before) as usize };
    let mut text = match table.is_local() {
        true => format!("Saved {written} on this device alone."),
        false => format!("Saved {written} on this device, {saved} in all."),
    };
    if written < count {
        text += &format!(" {} found no row here.", counted(count - written, "delete"));
    }
    if !inserted.is_empty() && table.columns.iter().any(|it| it.generated.is_some()) {
        text = format!("{}\n{text}", rows_table(table, &inserted));
    }
    let rows = json_rows(table, &inserted);
    Ok(Answer::of_change(text, json!({ "written": written, "saved": saved, "rows": rows })))
}

/// Columns from words such as `done=true`. A column that may be null takes `NULL`.
fn parse_columns(table: &Relation, words: &[String]) -> Result<Columns> {
    let parse = |word: &String| {
        let (name, text) =
            word.split_once('=').with_context(|| format!("`{word}` should be COLUMN=VALUE"))?;
        let place = table.column(name);
        let column = &table.columns
            [place.with_context(|| format!("{} has no column {name}", table.name))?];
        let is_null = column.nullable && text == "NULL";
        let json = if is_null { Json::Null } else { value_from_text(column.ty, text) };
        Ok((name.to_owned(), value_from_json(column, &json).map_err(|why| anyhow!(why))?))
    };
    words.iter().map(parse).collect()
}
