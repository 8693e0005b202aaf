//! `driftwood export`: every row of a variable or a view. It holds one page at a time.

use std::{
    io::{self, BufWriter, IsTerminal, Write},
    path::{Path, PathBuf},
};

use anyhow::Result;
use driftwood_client::{
    Client,
    api::{JsonRow, ReadRequest, RelationSchema},
};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;

use super::{Format, PAGE_ROWS, csv, destination};
use crate::{
    answer::Answer,
    exporter,
    operator::{Connection, schema},
    terminal::HarmlessLines,
    text::counted,
};

#[derive(clap::Args)]
pub struct Options {
    /// The variable or view.
    #[arg(required_unless_present = "to", conflicts_with = "continuous")]
    name: Option<String>,
    /// The file, which is replaced only once it is complete [default: standard output].
    file: Option<PathBuf>,
    /// [default: as the file's name ends, and otherwise jsonl]
    #[arg(long, conflicts_with = "to")]
    format: Option<Format>,
    /// In CSV, write a NULL of text or bytes as \N, as version 9cbd458 did [default: an empty field].
    #[arg(long, value_name = "TEXT", value_parser = [csv::BACKSLASH_N], conflicts_with = "to")]
    null: Option<String>,
    #[command(flatten)]
    continuous: exporter::Options,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(Options { name, file, format, null, continuous, connection }: &Options) -> Result<()> {
    let Some(name) = name else { return exporter::run(continuous, connection) };
    let mut client = connection.client()?;
    let relation = schema::find(&mut client, name)?;
    schema::note_own_slice(&relation);
    let separator = match Format::choose(*format, file.as_deref()) {
        Format::Csv => Some(b','),
        Format::Tsv => Some(b'\t'),
        Format::Jsonl => None,
    };
    let (relation, has_backslash_n) = (&relation, null.is_some());
    let csv = separator.map(|separator| csv::Writer { relation, separator, has_backslash_n });
    let Some(path) = file.as_deref().filter(|path| *path != Path::new("-")) else {
        let outcome = match io::stdout().lock() {
            out if out.is_terminal() => export(&mut client, relation, csv, HarmlessLines::new(out)),
            out => export(&mut client, relation, csv, out),
        };
        return outcome.map(drop).or_else(|error| match error.downcast_ref::<io::Error>() {
            // The reader has all that it wants, as with `| head`.
            Some(cause) if cause.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            _ => Err(error),
        });
    };
    let rows = destination::replace(path, |file| export(&mut client, relation, csv, file))?;
    let text = format!("Wrote {} to {}.", counted(rows, "row"), path.display());
    Answer::of_change(text, json!({ "rows": rows, "file": path })).print(connection.access.json)
}

/// Writes JSON lines unless there is a `csv`. Returns how many rows there were.
fn export(
    client: &mut Client,
    relation: &RelationSchema,
    csv: Option<csv::Writer>,
    output: impl Write,
) -> Result<u64> {
    let style = ProgressStyle::with_template("{bar:40} {human_pos} of {human_len} rows")?;
    let progress = ProgressBar::new(0).with_style(style).with_finish(ProgressFinish::AndClear);
    let mut output = BufWriter::new(output);
    if let Some(csv) = &csv {
        output.write_all(csv.header().as_bytes())?;
    }
    let (name, limit) = (relation.name.clone(), Some(PAGE_ROWS));
    for page in client.pages(ReadRequest { relation: name, limit, ..ReadRequest::default() }) {
        let page = page.inspect(crate::operator::read::warn_unless_current)?;
        output.write_all(&match &csv {
            Some(csv) => csv.lines(&page.rows)?,
            None => json_lines(&page.rows)?,
        })?;
        progress.set_length(page.total);
        progress.inc(page.rows.len() as u64);
    }
    output.flush()?;
    Ok(progress.position())
}

fn json_lines(rows: &[JsonRow]) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    for row in rows {
        serde_json::to_writer(&mut bytes, row)?;
        bytes.push(b'\n');
    }
    Ok(bytes)
}
