//! `driftwood watch`: a relation's changes, through the loss of edges.

use anyhow::Result;
use driftwood_client::{
    Error, Event,
    api::{Change, ErrorCode, JsonRow, RelationSchema},
};
use serde_json::json;

use super::{
    Connection,
    rows::{cells, headings},
    schema,
};
use crate::{answer::Answer, text::counted};

#[derive(clap::Args)]
pub struct Options {
    /// The variable or view.
    name: String,
    /// Also print the rows that it starts with. --json always does.
    #[arg(long)]
    snapshot: bool,
    /// Resume after the event that had this cursor in --json. Another edge sends a snapshot.
    #[arg(long)]
    cursor: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(Options { name, snapshot, cursor, connection }: Options) -> Result<()> {
    let (mut client, as_json) = (connection.client()?, connection.access.json);
    let relation = schema::find(&mut client, &name)?;
    let mut changes = client.changes(&name, cursor);
    // The rows so far, while a snapshot is arriving.
    let mut snapshot_rows = None;
    let (mut may_be_older, mut is_late, mut has_streamed) = (false, false, false);
    while let Some(event) = changes.next() {
        let event = match event {
            Err(Error::Refused { code, message })
                if changes.cursor().is_some()
                    && (matches!(code, ErrorCode::Behind | ErrorCode::Conflict)
                        // An edge's own cursor is invalid once the seal key has been rotated.
                        || code == ErrorCode::Invalid && has_streamed) =>
            {
                eprintln!("Cannot resume ({message}). Starting afresh: the rows may be older.");
                client.forget_read_tokens();
                (changes, may_be_older) = (client.changes(&name, None), true);
                continue;
            }
            event => event?,
        };
        has_streamed = true;
        if event != Event::Reset && is_late != changes.is_late() {
            is_late = changes.is_late();
            match is_late {
                true => eprintln!("The edge is late: these rows may not be current."),
                false => eprintln!("The edge is current again."),
            }
        }
        let (text, mut json) = match event {
            Event::Change(change) if change == Change::default() => continue,
            Event::Reset => {
                snapshot_rows = Some(0);
                let may_be_older = std::mem::take(&mut may_be_older);
                (String::new(), json!({ "event": "reset", "may_be_older": may_be_older }))
            }
            Event::Change(change) => {
                snapshot_rows = snapshot_rows.map(|rows| rows + change.added.len());
                let is_shown = snapshot || snapshot_rows.is_none();
                let text = if is_shown { lines(&relation, &change) } else { String::new() };
                (
                    text,
                    json!({ "event": "change", "removed": change.removed, "added": change.added }),
                )
            }
            Event::Current => {
                let rows = counted(snapshot_rows.take().unwrap_or(0), "row");
                let columns = headings(&relation).join(", ");
                (
                    format!("{name} ({columns}) has {rows}. Changes follow."),
                    json!({ "event": "current" }),
                )
            }
        };
        json["cursor"] = json!(changes.cursor());
        if changes.is_late() {
            json["late"] = json!(true);
        }
        if as_json || !text.is_empty() {
            Answer::new(text, json).print_item(as_json)?;
        }
    }
    Ok(())
}

fn lines(relation: &RelationSchema, Change { removed, added }: &Change) -> String {
    let line = |sign, row: &JsonRow| format!("{sign} {}", cells(relation, row).join("  "));
    let lines =
        removed.iter().map(|row| line('-', row)).chain(added.iter().map(|row| line('+', row)));
    Vec::from_iter(lines).join("\n")
}
