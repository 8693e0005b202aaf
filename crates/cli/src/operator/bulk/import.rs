//! `driftwood import`: rows, into a variable of any kind.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use driftwood::flow::Type;
use driftwood_client::api::{Durability, JsonRow, Operation, RelationKind, RelationSchema};
use driftwood_text::cell;
use serde_json::{Value as Json, json, value::RawValue};

use super::{
    Format, batches, csv,
    input::{Input, Line, json_lines},
    unchanged::Present,
};
use crate::{
    answer::Answer,
    operator::{Connection, schema, write::report},
    text::counted,
};

const JSON_ROW: &str = "a row (for CSV, give --format csv)";

#[derive(clap::Args)]
#[command(after_help = "\
A table's rows replace those with the same keys, so a file may be imported again.
A counter's rows are added to it, so a file that is imported twice counts twice.")]
#[group(id = "import")]
pub struct Options {
    /// The variable.
    variable: String,
    #[command(flatten)]
    input: Input,
    /// [default: as the file's name ends, and otherwise jsonl]
    #[arg(long)]
    format: Option<Format>,
    #[command(flatten)]
    spelling: csv::Spelling,
    /// Leave out rows that the edge already has, so that devices do not download them again. Such a
    /// row does not win against a concurrent delete.
    #[arg(long)]
    changed_only: bool,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(options: &Options) -> Result<()> {
    let Options { variable, input, format, spelling, changed_only, connection } = options;
    let mut client = connection.client()?;
    let variable = schema::find(&mut client, variable)?;
    let name = &variable.name;
    ensure!(variable.kind != RelationKind::View, "{name} is a view; import into its variables");
    let mut present = changed_only.then(|| Present::read(&mut client, &variable)).transpose()?;
    let (file, progress) = input.open()?;
    let rows: Box<dyn Iterator<Item = _>> = match Format::choose(*format, input.file.as_deref()) {
        Format::Csv => Box::new(csv::rows(file, b',', &variable, spelling)?),
        Format::Tsv => Box::new(csv::rows(file, b'\t', &variable, spelling)?),
        Format::Jsonl => {
            let rows = json_lines(file, JSON_ROW);
            Box::new(rows.map(|line| Ok(line?.and_then(|row| respelled(&variable, row)))))
        }
    };
    let mut unchanged = 0;
    let changed = rows.filter(|line| match (line, &mut present) {
        (Ok(Line { number, content: Ok(row) }), Some(present)) if *number > input.skip => {
            let is_unchanged = present.has(row);
            unchanged += usize::from(is_unchanged);
            !is_unchanged
        }
        _ => true,
    });
    let lines = changed.map(|line| Ok(line?.and_then(|row| operations(&variable, row))));
    let outcome = batches::write(lines, input.skip, &mut client, Durability::Safe, &progress)?;
    progress.finish_and_clear();
    let mut answer = match outcome {
        Some((written, reply)) => {
            report(&reply, Durability::Safe, client.seat(), Some((written, "row")))
        }
        None => Answer::new("Wrote 0 rows: there were none to write.", json!({ "written": 0 })),
    };
    if *changed_only {
        answer.text += &format!(" Left {} unchanged.", counted(unchanged, "row"));
        answer.json["unchanged"] = unchanged.into();
    }
    answer.print(connection.access.json)
}

/// A row as the edge takes it. A number is judged by its digits, and never as a double.
fn respelled(schema: &RelationSchema, written: BTreeMap<String, Box<RawValue>>) -> Result<JsonRow> {
    let mut row = JsonRow::new();
    for (name, value) in written {
        let (text, column) = (value.get(), schema.columns.iter().find(|it| it.name == name));
        let is_number = text.starts_with(|it: char| it == '-' || it.is_ascii_digit());
        let plain = match column.map(|it| it.ty) {
            // PostgreSQL writes a `NUMERIC` as a number, and bytes as `\x0aff`.
            Some(Type::Numeric) if is_number => Some(text.into()),
            Some(Type::Bytes) => text.parse::<Json>()?.as_str().and_then(csv::bytes),
            Some(Type::Int) if is_number => Some(Json::from(integer(text).with_context(|| {
                format!(
                    "column {name} is BIGINT: give an integer that fits 64 bits, not {text:.60}"
                )
            })?)),
            _ => None,
        };
        row.insert(name, plain.map_or_else(|| text.parse(), Ok)?);
    }
    Ok(row)
}

/// pandas writes `7.0` in a column that has gaps. A large one has been through a double, and may be rounded.
fn integer(number: &str) -> Option<i64> {
    number.parse().ok().or_else(|| {
        let nearest = number.parse::<f64>().ok()? as i64;
        let is_equal =
            Type::Numeric.parse(number).ok()? == Type::Numeric.parse(&nearest.to_string()).ok()?;
        (is_equal && nearest.unsigned_abs() < cell::EXACT_MAX).then_some(nearest)
    })
}

/// The writes that put `row` in `schema`'s variable. The edge checks its types.
fn operations(schema: &RelationSchema, mut row: JsonRow) -> Result<Vec<Operation>> {
    use RelationKind::{Counter, Flag, Max, Min, PnCounter};
    let variable = schema.name.clone();
    if schema.kind == Flag {
        let raised = row.remove(&schema.columns[schema.key_len].name);
        ensure!(
            raised.is_none_or(|it| it == true),
            "a flag can only be raised; leave this row out"
        );
    }
    if !matches!(schema.kind, Counter | PnCounter | Max | Min) {
        return Ok(vec![Operation::Insert { variable, row }]);
    }
    let mut take = |name| row.remove(name).with_context(|| format!("column {name} needs a value"));
    let mut key = schema.columns.iter().map(|it| take(&it.name)).collect::<Result<Vec<_>>>()?;
    if let Some(unknown) = row.keys().next() {
        bail!("{variable} has no column {unknown:?}");
    }
    let name = &schema.columns[schema.key_len].name;
    let number = key.pop().and_then(|it| it.as_i64());
    let number = number.with_context(|| format!("column {name} is BIGINT: give an integer"))?;
    let add = |amount| Operation::Add { variable: variable.clone(), key: key.clone(), amount };
    Ok(match schema.kind {
        Max | Min => vec![Operation::Offer { variable, key, value: number }],
        // Adding 0 would make no row.
        PnCounter if number == 0 => vec![add(1), add(-1)],
        _ => vec![add(number)],
    })
}
