//! `driftwood import`: rows, into a variable of any kind.

use anyhow::{Context, Result, bail, ensure};
use driftwood_client::api::{Durability, JsonRow, Operation, RelationKind, RelationSchema};
use serde_json::json;

use super::{
    Format, batches, csv,
    input::{Input, Line, json_lines},
};
use crate::{
    answer::Answer,
    operator::{Connection, schema, write::report},
};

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
    /// [default: csv for a file that ends in .csv, and otherwise jsonl]
    #[arg(long)]
    format: Option<Format>,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(Options { variable, input, format, connection }: &Options) -> Result<()> {
    let mut client = connection.client()?;
    let variable = schema::find(&mut client, variable)?;
    let name = &variable.name;
    ensure!(variable.kind != RelationKind::View, "{name} is a view; import into its variables");
    let (file, progress) = input.open()?;
    let rows: Box<dyn Iterator<Item = _>> = match Format::choose(*format, input.file.as_deref()) {
        Format::Csv => Box::new(csv::rows(file, &variable)?),
        Format::Jsonl => Box::new(json_lines(file, "a row (for CSV, give --format csv)")),
    };
    let lines = rows.map(|Line { number, content }| Line {
        number,
        content: content.and_then(|row| operations(&variable, row)),
    });
    let outcome = batches::write(lines, input.skip, &mut client, Durability::Safe, &progress)?;
    progress.finish_and_clear();
    let answer = match outcome {
        Some((written, reply)) => {
            report(&reply, Durability::Safe, client.seat(), Some((written, "row")))
        }
        None => Answer::new("Wrote 0 rows: there were none to write.", json!({ "written": 0 })),
    };
    answer.print(connection.access.json)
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
