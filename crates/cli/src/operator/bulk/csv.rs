//! Rows as CSV. What is exported is imported as the same values.
//!
//! An empty field is null, except in text and bytes, where it is an empty value. Their null is `\N`,
//! and a value that looks like that gets one more backslash.

use std::{
    collections::VecDeque,
    io::{self, Read},
    iter,
};

use anyhow::{Context, Result, anyhow, ensure};
use driftwood::flow::Type;
use driftwood_client::api::{ColumnSchema, JsonRow, RelationSchema, value_from_text};
use serde_json::Value as Json;

use super::input::Line;
use crate::operator::rows;

const NULL: &str = r"\N";

/// The rows of a file whose first line names some of `relation`'s columns, in any order.
pub(super) fn rows<'a>(
    input: impl Read + 'a,
    relation: &'a RelationSchema,
) -> Result<impl Iterator<Item = Line<JsonRow>> + 'a> {
    let mut reader = csv::Reader::from_reader(LineStarts::new(input));
    let names = reader.headers()?.iter();
    let columns = names.map(|name| rows::column(relation, name.trim())).collect::<Result<Vec<_>>>();
    let columns = columns.context("the first line must name the columns")?;
    for (place, column) in columns.iter().enumerate() {
        ensure!(!columns[..place].contains(column), "the first line names {} twice", column.name);
    }
    Ok(iter::from_fn(move || {
        let offset = reader.position().byte();
        let record = reader.records().next()?;
        let number = reader.get_mut().first_from(offset);
        let row = |record: csv::StringRecord| {
            let cell = |(column, text): (&&ColumnSchema, _)| {
                Some((column.name.clone(), parse(column, text)?))
            };
            columns.iter().zip(&record).filter_map(cell).collect()
        };
        Some(Line { number, content: record.map(row).map_err(describe) })
    }))
}

/// Without the parser's own line number, which may be too low.
fn describe(error: csv::Error) -> anyhow::Error {
    match error.kind() {
        csv::ErrorKind::UnequalLengths { expected_len, len, .. } => {
            anyhow!("found {len} fields, but the first line has {expected_len}")
        }
        csv::ErrorKind::Utf8 { err, .. } => anyhow!("{err}"),
        _ => error.into(),
    }
}

/// Numbers the lines that pass through it, whether LF, CRLF or CR ends them. The parser's position
/// is where the previous record ended, which is before its LF and before any blank lines.
struct LineStarts<R> {
    input: R,
    offset: u64,
    line: usize,
    last_byte: u8,
    /// The offset and the number of each line that is not blank, and has not been asked for.
    starts: VecDeque<(u64, usize)>,
}

impl<R> LineStarts<R> {
    fn new(input: R) -> Self {
        Self { input, offset: 0, line: 1, last_byte: b'\n', starts: VecDeque::new() }
    }

    /// The number of the first line that is not blank, and starts at or after `offset`.
    fn first_from(&mut self, offset: u64) -> usize {
        while self.starts.pop_front_if(|(start, _)| *start < offset).is_some() {}
        // Only a failed read has no line, and no --skip may pass over that.
        self.starts.front().map_or(usize::MAX, |&(_, line)| line)
    }
}

impl<R: Read> Read for LineStarts<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.input.read(buffer)?;
        for &byte in &buffer[..length] {
            match (self.last_byte, byte) {
                (b'\r', b'\n') => {}
                (_, b'\r' | b'\n') => self.line += 1,
                (b'\r' | b'\n', _) => self.starts.push_back((self.offset, self.line)),
                _ => {}
            }
            (self.last_byte, self.offset) = (byte, self.offset + 1);
        }
        Ok(length)
    }
}

pub(super) fn headings(relation: &RelationSchema) -> Result<Vec<u8>> {
    encode([rows::headings(relation).into_iter().map(String::from).collect()])
}

pub(super) fn lines(relation: &RelationSchema, rows: &[JsonRow]) -> Result<Vec<u8>> {
    let columns = &relation.columns;
    let cell =
        |row: &JsonRow, it: &ColumnSchema| show(it, row.get(&it.name).unwrap_or(&Json::Null));
    encode(rows.iter().map(|row| columns.iter().map(|column| cell(row, column)).collect()))
}

fn encode(records: impl IntoIterator<Item = Vec<String>>) -> Result<Vec<u8>> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    records.into_iter().try_for_each(|record| writer.write_record(record))?;
    Ok(writer.into_inner()?)
}

/// None leaves the column to its default.
fn parse(column: &ColumnSchema, text: &str) -> Option<Json> {
    match text {
        NULL => Some(Json::Null),
        _ if is_textual(column) => Some(text[usize::from(looks_null(text))..].into()),
        "" => column.nullable.then_some(Json::Null),
        // Spreadsheets write TRUE.
        _ => Some(value_from_text(column.ty, &text.trim().to_lowercase())),
    }
}

fn show(column: &ColumnSchema, value: &Json) -> String {
    match value {
        Json::Null if is_textual(column) => NULL.into(),
        Json::Null => String::new(),
        Json::String(text) if looks_null(text) => format!(r"\{text}"),
        Json::String(text) => text.clone(),
        other => other.to_string(),
    }
}

fn is_textual(column: &ColumnSchema) -> bool {
    matches!(column.ty, Type::Text | Type::Bytes)
}

fn looks_null(text: &str) -> bool {
    text.starts_with('\\') && text.trim_start_matches('\\') == "N"
}
