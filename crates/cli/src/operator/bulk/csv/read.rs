//! Rows from CSV.

use std::{io::BufRead, iter};

use anyhow::{Result, anyhow, bail, ensure};
use driftwood::flow::Type;
use driftwood_client::api::{ColumnSchema, JsonRow, RelationSchema, value_to_json};
use driftwood_text::{
    Lines, NOT_UTF8,
    cell::{self, Decimal, Flaw, Marks},
    csv::{Field, Record},
    date::{self, Ambiguity, Order},
};
use serde_json::{Number, Value as Json};

use super::{BACKSLASH_N, header::Header, is_textual, looks_like_backslash_n};
use crate::operator::bulk::input::Line;

/// What a CSV file cannot say of itself.
#[derive(clap::Args)]
pub struct Spelling {
    /// The unquoted CSV field that means NULL [default: an empty one]. For a file that version
    /// 9cbd458 exported, give '\N'.
    #[arg(long, value_name = "TEXT")]
    null: Option<String>,
    /// What comes before a number's fraction in CSV. Needed only if a number could be read both ways.
    #[arg(long, value_name = "MARK", value_parser = [".", ","])]
    decimal: Option<String>,
    /// Whether the day or the month comes first in CSV. Needed only if a date could be read both ways.
    #[arg(long, value_name = "ORDER", value_parser = ["dmy", "mdy"])]
    date_order: Option<String>,
    /// In a file with tabs, `\n` and the like are plain text, and not PostgreSQL's escapes.
    #[arg(long)]
    plain_backslashes: bool,
}

/// The rows of a file whose header names some of `relation`'s columns, in any order.
pub fn rows<'a>(
    input: impl BufRead + 'a,
    separator: u8,
    relation: &'a RelationSchema,
    spelling: &'a Spelling,
) -> Result<impl Iterator<Item = Result<Line<JsonRow>>> + 'a> {
    let (header, mut lines) = Header::find(input, separator, relation)?;
    let decimal = match spelling.decimal.as_deref() {
        Some(",") => Decimal::Comma,
        Some(_) => Decimal::Point,
        None if header.dialect.separator == b',' => Decimal::LikelyPoint,
        None => Decimal::Unknown,
    };
    let date_order = match spelling.date_order.as_deref() {
        Some("dmy") => Order::DayFirst,
        Some(_) => Order::MonthFirst,
        None => Order::Unknown,
    };
    let may_escape = header.dialect.separator == b'\t' && !spelling.plain_backslashes;
    let null = spelling.null.as_deref();
    let reader = Reader { relation, header, null, decimal, date_order, may_escape };
    reader.check_title()?;
    let (mut record, mut marks) = (Record::default(), Marks::default());
    Ok(iter::from_fn(move || {
        loop {
            match record.read(&mut lines, reader.header.dialect) {
                Ok(true) if reader.is_blank(&record) => {}
                Ok(true) => {
                    let content = reader.row(&record);
                    let content = content
                        .and_then(|row| reader.check_marks(&record, &mut marks).and(Ok(row)));
                    return Some(Ok(Line { number: record.line, content }));
                }
                Ok(false) => return None,
                Err(error) => return Some(Err(error.into())),
            }
        }
    }))
}

struct Reader<'a> {
    relation: &'a RelationSchema,
    header: Header<'a>,
    null: Option<&'a str>,
    decimal: Decimal,
    date_order: Order,
    /// Whether the file may be in PostgreSQL's text format.
    may_escape: bool,
}

impl Reader<'_> {
    /// Fails if a line above the header could be a row, as when two files were joined.
    fn check_title(&self) -> Result<()> {
        let mut record = Record::default();
        for (number, line) in (1..).zip(&self.header.above) {
            let is_row = record.read(&mut Lines::new(&line[..]), self.header.dialect).is_ok()
                && self.could_be_row(&record);
            ensure!(
                !is_row,
                "line {number} looks like a row, but the header is line {}; keep one header, and no row above it",
                self.header.line
            );
        }
        Ok(())
    }

    /// A lone text in a file of several columns is a title, even if the other columns may be null.
    fn could_be_row(&self, record: &Record) -> bool {
        let Ok(row) = self.row(record) else { return false };
        let fields = record.fields().zip(&self.header.columns);
        match Vec::from_iter(fields.filter(|(field, _)| !field.bytes.trim_ascii().is_empty()))[..] {
            [] | [(_, None)] => false,
            [(_, Some(column))] if column.ty.is_logical() => {
                let text = row.get(&column.name).and_then(Json::as_str);
                text.is_some_and(|text| column.ty.parse(text).is_ok())
            }
            [(_, Some(column))] => !is_textual(column) || self.header.columns.len() == 1,
            _ => true,
        }
    }

    /// Fails once the file has had both a number that was read by a guess, and a decimal comma.
    fn check_marks(&self, record: &Record, marks: &mut Marks) -> Result<()> {
        if self.decimal != Decimal::LikelyPoint {
            return Ok(());
        }
        for (field, column) in record.fields().zip(&self.header.columns) {
            let Some(column) =
                column.filter(|it| matches!(it.ty, Type::Int | Type::Real | Type::Numeric))
            else {
                continue;
            };
            let text = str::from_utf8(field.bytes)?.trim();
            ensure!(
                !marks.conflict(text),
                "column {} has {text:?}, and an earlier number is written otherwise, so one such as 1.234 may have been misread; \
                 say what comes before a fraction, with --decimal . or --decimal , and check any rows that were written",
                column.name
            );
        }
        Ok(())
    }

    /// Whether it is a blank line, or a row that was cleared in a spreadsheet.
    fn is_blank(&self, record: &Record) -> bool {
        let is_alone = record.fields().len() == 1;
        // With another spelling of NULL, a row of nothing but separators may have the key ''.
        let may_be_key = !is_alone
            && self.null.is_some_and(|null| !null.is_empty())
            && self.relation.columns[..self.relation.key_len].iter().all(is_textual);
        let may_be_spaces = is_alone && !self.is_one_text_column();
        let is_empty = |Field { bytes, is_quoted }: Field| {
            !is_quoted && (bytes.is_empty() || may_be_spaces && bytes.trim_ascii().is_empty())
        };
        !may_be_key && record.fields().all(is_empty)
    }

    fn is_one_text_column(&self) -> bool {
        matches!(self.header.columns[..], [Some(column)] if column.ty == Type::Text)
    }

    fn row(&self, record: &Record) -> Result<JsonRow> {
        let Header { columns, names, quoting, .. } = &self.header;
        let (found, expected) = (record.fields().len(), columns.len());
        ensure!(
            found <= expected && columns[found..].iter().all(Option::is_none),
            "found {found} fields, but the header has {expected}"
        );
        let first = record.fields().next().filter(|it| !it.is_quoted);
        ensure!(
            !first.is_some_and(|it| it.bytes.starts_with("\u{feff}".as_bytes())),
            "it has a byte order mark, so a second file starts here; import each file by itself"
        );
        let is_spaces = |it: Field| !it.bytes.is_empty() && it.bytes.trim_ascii().is_empty();
        ensure!(
            !(self.is_one_text_column() && first.is_some_and(is_spaces)),
            "it has only spaces; delete them, or if they are a row's text, put them in quotes"
        );
        let is_name = |(field, name): (Field, &String)| field.bytes == name.as_bytes();
        let quoted = || record.fields().map(|it| it.is_quoted);
        ensure!(
            !(record.fields().zip(names).all(is_name)
                && (quoted().all(|it| !it) || quoted().eq(quoting.iter().copied()))),
            "it repeats the header; delete it, or if it is a row, quote its fields and not the header's"
        );
        let mut row = JsonRow::new();
        for (place, (field, column)) in record.fields().zip(columns).enumerate() {
            let Some(column) = column else {
                let is_left_out = place == 0 || field.bytes.is_empty();
                ensure!(is_left_out, "field {} has no name in the header", place + 1);
                continue;
            };
            if let Some(value) = self.value(column, field)? {
                row.insert(column.name.clone(), value);
            }
        }
        Ok(row)
    }

    /// `None` leaves the column to its default.
    fn value(&self, column: &ColumnSchema, field: Field) -> Result<Option<Json>> {
        let text = str::from_utf8(field.bytes).map_err(|_| anyhow!(NOT_UTF8))?;
        let is_marked = text == self.null.unwrap_or("") && !field.is_quoted;
        let is_null = is_marked
            || !is_textual(column) && ["", BACKSLASH_N, "NULL", "null"].contains(&text.trim());
        if is_null {
            ensure!(
                column.nullable || column.has_default() || !is_textual(column) || !text.is_empty(),
                r"column {} needs a value; if an empty field means empty text, give --null '\N'",
                column.name
            );
            return Ok((column.nullable || !text.trim().is_empty()).then_some(Json::Null));
        }
        if text == BACKSLASH_N && self.null.is_none() && !field.is_quoted {
            bail!(
                r"column {} has \N. If that means NULL, as in earlier exports, give --null '\N'; if it is text, give --null ''",
                column.name
            );
        }
        let is_escaped =
            self.null == Some(BACKSLASH_N) && text != BACKSLASH_N && looks_like_backslash_n(text);
        let has_escape =
            || text.as_bytes().windows(2).any(|it| it[0] == b'\\' && br"bfnrtv\".contains(&it[1]));
        ensure!(
            !self.may_escape || field.is_quoted || is_escaped || !has_escape(),
            "column {} has a backslash that may be an escape. If PostgreSQL wrote the file, have it write \
             (FORMAT csv, HEADER); if the backslash is text, give --plain-backslashes",
            column.name
        );
        let value = match column.ty {
            Type::Text => Ok(text[usize::from(is_escaped)..].into()),
            Type::Bytes => Ok(bytes(text).unwrap_or_else(|| text.into())),
            Type::Bool => cell::boolean(text.trim()).map(Json::from).ok_or(Flaw::Invalid),
            Type::Int => cell::integer(text.trim(), self.decimal).map(Json::from),
            // An integer stays one, so that the edge refuses it if no double holds it.
            Type::Real => match text.trim().parse::<i128>().ok().and_then(Number::from_i128) {
                Some(integer) => Ok(integer.into()),
                None => cell::real(text.trim(), self.decimal).map(Json::from),
            },
            Type::Numeric => cell::exact(text.trim(), self.decimal).map(Json::from),
            Type::Date | Type::Timestamp => {
                let iso = date::to_iso(text.trim(), self.date_order);
                Ok(iso.map_err(|ambiguity| explain_date(ambiguity, column, text))?.into())
            }
            _ => Ok(text.into()),
        };
        value.map(Some).map_err(|flaw| explain(flaw, column, text))
    }
}

/// Bytes that are spelled otherwise than in base64, as the edge takes them.
pub fn bytes(text: &str) -> Option<Json> {
    cell::bytes(text).map(|bytes| value_to_json(&bytes.as_slice().into()))
}

fn explain_date(ambiguity: Ambiguity, column: &ColumnSchema, text: &str) -> anyhow::Error {
    let text = String::from_iter(text.chars().take(60));
    let advice = match ambiguity {
        Ambiguity::Order => {
            "could have its day or its month first; say which, with --date-order dmy or --date-order mdy"
        }
        Ambiguity::Century => "has no century; save the column with years of four digits",
        Ambiguity::Serial => "looks like a spreadsheet's count of days; format the column as dates",
    };
    anyhow!("column {} is {}: {text:?} {advice}", column.name, column.ty)
}

fn explain(flaw: Flaw, ColumnSchema { name, ty, .. }: &ColumnSchema, text: &str) -> anyhow::Error {
    let text = String::from_iter(text.chars().take(60));
    let advice = match (flaw, ty) {
        (Flaw::Ambiguous, _) => format!(
            "{text:?} could be read two ways; say what comes before a fraction, with --decimal . or --decimal ,"
        ),
        (Flaw::Rounded, _) => {
            format!("{text:?} may have lost digits; save the column as whole numbers, in full")
        }
        _ if ["NA", "N/A", "#N/A", "NaN", "nan", "None", "<NA>", "-"].contains(&&*text) => {
            format!("if {text:?} means NULL, give --null='{text}'")
        }
        (_, Type::Bool) => format!("give true or false, not {text:?}"),
        (_, Type::Int) => format!("give an integer that fits 64 bits, not {text:?}"),
        _ => format!("give a finite number, not {text:?}"),
    };
    anyhow!("column {name} is {ty}: {advice}")
}
