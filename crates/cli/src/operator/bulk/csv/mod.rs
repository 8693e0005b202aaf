//! Rows as CSV. What is exported is imported as the same values.
//!
//! As in PostgreSQL, an unquoted empty field is null, and a quoted one is empty text. With
//! `--null '\N'` that is the null of text and bytes, and text that looks like it has one more backslash.

mod header;
mod read;

use anyhow::Result;
use driftwood::flow::Type;
use driftwood_client::api::{ColumnSchema, JsonRow, RelationSchema};
use driftwood_text::{
    cell::{self, Decimal},
    csv::write_field,
};
use serde_json::Value as Json;

pub(super) use self::read::{Spelling, bytes, rows};
use crate::operator::rows::headings;

pub(super) const BACKSLASH_N: &str = r"\N";

/// Writes one relation's rows.
pub(super) struct Writer<'a> {
    pub relation: &'a RelationSchema,
    pub separator: u8,
    pub has_backslash_n: bool,
}

impl Writer<'_> {
    pub fn header(&self) -> String {
        headings(self.relation).join(&char::from(self.separator).to_string()) + "\n"
    }

    pub fn lines(&self, rows: &[JsonRow]) -> Result<Vec<u8>> {
        let (mut output, columns) = (Vec::new(), &self.relation.columns);
        for row in rows {
            let start = output.len();
            for (place, column) in columns.iter().enumerate() {
                output.extend((place > 0).then_some(self.separator));
                self.write(&mut output, column, row.get(&column.name).unwrap_or(&Json::Null))?;
            }
            // Most readers would pass over a blank line, and an import refuses a second header.
            let line = &output[start..];
            let names = columns.iter().map(|it| it.name.as_bytes());
            if line.is_empty() && self.has_backslash_n {
                output.extend(b"\"\"");
            } else if line.split(|&byte| byte == self.separator).eq(names) {
                output.insert(start + columns[0].name.len(), b'"');
                output.insert(start, b'"');
            }
            output.push(b'\n');
        }
        Ok(output)
    }

    fn write(&self, output: &mut Vec<u8>, column: &ColumnSchema, value: &Json) -> Result<()> {
        match value {
            Json::Null if self.has_backslash_n && is_textual(column) => {
                output.extend(BACKSLASH_N.as_bytes());
            }
            Json::Null => {}
            Json::String(text) if self.has_backslash_n && looks_like_backslash_n(text) => {
                output.extend(format!(r"\{text}").as_bytes());
            }
            Json::String(number) if column.ty == Type::Numeric => self.write_number(output, number),
            Json::String(text) => write_field(output, text, self.separator),
            Json::Number(real) if real.is_f64() => self.write_number(output, &real.to_string()),
            other => serde_json::to_writer(output, other)?,
        }
        Ok(())
    }

    fn write_number(&self, output: &mut Vec<u8>, text: &str) {
        // Where commas do not separate, `1.234` could be thousands. `1.2340` cannot.
        let is_ambiguous = self.separator != b',' && cell::real(text, Decimal::Unknown).is_err();
        output.extend(text.bytes().chain(is_ambiguous.then_some(b'0')));
    }
}

fn is_textual(column: &ColumnSchema) -> bool {
    matches!(column.ty, Type::Text | Type::Bytes)
}

fn looks_like_backslash_n(text: &str) -> bool {
    text.starts_with('\\') && text.trim_start_matches('\\') == "N"
}
