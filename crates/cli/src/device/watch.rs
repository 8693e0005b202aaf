//! A stream of one relation's changes.

use std::time::Duration;

use anyhow::Result;
use driftwood::{Device, Event, Row};
use serde_json::json;

use super::action::{json_rows, relation};
use super::sync;
use crate::answer::Answer;
use crate::table::value_cell;
use crate::text::counted;

/// Runs until it is interrupted.
pub fn run(device: &Device, name: &str, sync_every: Duration, as_json: bool) -> Result<()> {
    let relation = relation(device, name)?;
    let mut listener = device.listen(name)?;
    let _syncing = sync::in_background(device, sync_every);
    while let Some(event) = listener.next(Duration::MAX)? {
        let answer = match event {
            Event::Reset(rows) => Answer::new(
                format!("{name} has {}. Changes follow.", counted(rows.len(), "row")),
                json!({ "reset": json_rows(relation, &rows) }),
            ),
            Event::Changed(changes) => {
                let (removed, added): (Vec<_>, Vec<_>) =
                    (changes.removed().collect(), changes.added().collect());
                let lines = removed
                    .iter()
                    .map(|row| line('-', row))
                    .chain(added.iter().map(|row| line('+', row)));
                let json = json!({ "removed": json_rows(relation, &removed), "added": json_rows(relation, &added) });
                Answer::new(lines.collect::<Vec<_>>().join("\n"), json)
            }
        };
        answer.print_item(as_json)?;
    }
    Ok(())
}

fn line(sign: char, row: &Row) -> String {
    row.iter().fold(sign.to_string(), |line, value| format!("{line} {}", value_cell(value)))
}
