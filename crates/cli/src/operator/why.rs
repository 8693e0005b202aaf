//! `driftwood why`.

use anyhow::Result;
use driftwood_client::api::{Trail, Why};
use serde_json::json;

use super::{Connection, rows::parse_key, schema};
use crate::{answer::Answer, claims::ReaderOptions, text::counted};

#[derive(clap::Args)]
pub struct Options {
    /// The view.
    view: String,
    /// The row's key, with commas between its columns. Its first columns will do.
    #[arg(allow_negative_numbers = true)]
    key: Option<String>,
    #[command(flatten)]
    reader: ReaderOptions,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(Options { view, key, reader, connection }: &Options) -> Result<()> {
    let mut client = connection.client()?;
    let relation = schema::find(&mut client, view)?;
    reader.warn_of_unread_claims(&relation);
    let given = parse_key(&relation, key.as_deref())?;
    let is_part = given.len() < relation.key_len;
    let why = client.why_for(reader.to_json()?, view, given)?;
    let subject = key.as_ref().map_or("A row".into(), |key| format!("Row {key}"));
    let verb = if why.showing { "is" } else { "is not" };
    let mut text =
        format!("{subject} {verb} in {view} at edge {}.{}", client.seat(), reasons(&why));
    if why.cut_short && is_part {
        text += " Give more of the key.";
    }
    Answer::new(text, json!(why)).print(connection.access.json)
}

fn reasons(why: &Why) -> String {
    let mut text: String = why.trails.iter().map(|it| format!("\n{}", trail(it, 1))).collect();
    if why.trails_left_out > 0 {
        text += &format!("\n\nLeft out: {} more.", counted(why.trails_left_out, "way"));
    }
    text.extend(why.caveat.iter().map(|it| format!("\n\n{it}")));
    if why.cut_short {
        text += "\n\nToo many rows bear on this to look at them all.";
    }
    text
}

fn trail(shown: &Trail, depth: usize) -> String {
    let mut text = String::new();
    for reason in &shown.reasons {
        let mark = if reason.holds { '✓' } else { '✗' };
        text += &format!("\n{}{mark} {}", "  ".repeat(depth), reason.text.replace('\n', "\\n"));
        for example in &reason.examples {
            let is_in = example.reasons.iter().all(|reason| reason.holds);
            let heading = if is_in { "one of them:" } else { "not among them:" };
            text += &format!("\n{}{heading}{}", "  ".repeat(depth + 1), trail(example, depth + 2));
        }
    }
    text
}
