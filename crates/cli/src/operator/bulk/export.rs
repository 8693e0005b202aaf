//! `driftwood export`: every row of a variable or a view. It holds one page at a time.

use std::{
    io::{self, BufWriter, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use driftwood_client::{
    Client,
    api::{JsonRow, ReadRequest, RelationSchema},
};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;
use tempfile::NamedTempFile;

use super::{Format, csv};
use crate::{
    answer::Answer,
    operator::{Connection, schema},
    text::counted,
};

const PAGE_ROWS: u32 = 10_000;

#[derive(clap::Args)]
pub struct Options {
    /// The variable or view.
    name: String,
    /// The file, which is replaced only once it is complete [default: standard output].
    file: Option<PathBuf>,
    /// [default: csv for a file that ends in .csv, and otherwise jsonl]
    #[arg(long)]
    format: Option<Format>,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(Options { name, file, format, connection }: &Options) -> Result<()> {
    let mut client = connection.client()?;
    let relation = schema::find(&mut client, name)?;
    let format = Format::choose(*format, file.as_deref());
    let Some(path) = file.as_deref().filter(|path| *path != Path::new("-")) else {
        let outcome = export(&mut client, &relation, format, io::stdout().lock());
        return outcome.map(drop).or_else(|error| match error.downcast_ref::<io::Error>() {
            // The reader has all that it wants, as with `| head`.
            Some(cause) if cause.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            _ => Err(error),
        });
    };
    let cannot_write = || format!("cannot write {}", path.display());
    let folder = std::path::absolute(path)?.with_file_name("");
    let mut draft = NamedTempFile::new_in(folder).with_context(cannot_write)?;
    let rows = export(&mut client, &relation, format, &mut draft)?;
    draft.as_file().sync_all()?;
    draft.persist(path).with_context(cannot_write)?;
    let text = format!("Wrote {} to {}.", counted(rows, "row"), path.display());
    Answer::new(text, json!({ "rows": rows, "file": path })).print(connection.access.json)
}

/// Returns how many rows there were.
fn export(
    client: &mut Client,
    relation: &RelationSchema,
    format: Format,
    output: impl Write,
) -> Result<u64> {
    let style = ProgressStyle::with_template("{bar:40} {human_pos} of {human_len} rows")?;
    let progress = ProgressBar::new(0).with_style(style).with_finish(ProgressFinish::AndClear);
    let mut output = BufWriter::new(output);
    if format == Format::Csv {
        output.write_all(&csv::headings(relation)?)?;
    }
    let (name, limit) = (relation.name.clone(), Some(PAGE_ROWS));
    for page in client.pages(ReadRequest { relation: name, limit, ..ReadRequest::default() }) {
        let page = page?;
        output.write_all(&match format {
            Format::Csv => csv::lines(relation, &page.rows)?,
            Format::Jsonl => json_lines(&page.rows)?,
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
