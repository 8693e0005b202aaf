//! `driftwood write`. Every write is stamped first, so that it counts once however it is retried.

use std::{io::Write, path::PathBuf};

use anyhow::{Context, Result, anyhow};
use driftwood_client::{
    Client, Error,
    api::{Durability, Operation, RelationSchema, WriteReply},
};
use serde_json::json;

use super::{
    Connection, bulk,
    rows::{parse_columns, parse_key},
    schema,
};
use crate::{
    answer::Answer,
    text::{counted, shell_word},
};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  driftwood write insert contracts id=1 active=true
  driftwood write update campaigns 7 cap=500
  driftwood write add impressions 7 --amount 20
  driftwood write bulk operations.jsonl")]
pub struct Options {
    #[command(subcommand)]
    action: Action,
    /// Reply once the write is on one edge's disk (saved), without waiting for a second (safe).
    #[arg(long, global = true)]
    saved: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Subcommand)]
enum Action {
    #[command(flatten)]
    Single(Single),
    /// Write many operations, from JSON lines.
    Bulk(bulk::operations::Options),
    /// Settle a write that an earlier command left in doubt. It counts once.
    Commit {
        /// The file that the command named.
        stamp: PathBuf,
    },
}

#[derive(clap::Subcommand)]
enum Single {
    /// Put a row in a table, in place of any with its key; or a key in a set; or raise a flag.
    Insert {
        /// The variable.
        variable: String,
        /// The row. BYTEA is base64.
        #[arg(value_name = "COLUMN=VALUE")]
        columns: Vec<String>,
    },
    /// Change some columns of a table's row.
    Update {
        /// The table.
        variable: String,
        /// The row's key, with commas between its columns.
        #[arg(allow_negative_numbers = true)]
        key: String,
        /// The new values.
        #[arg(value_name = "COLUMN=VALUE", required = true)]
        columns: Vec<String>,
    },
    /// Take a row out of a table, or a key out of a set.
    Delete(Target),
    /// Add to a counter.
    Add {
        #[command(flatten)]
        target: Target,
        /// How much.
        #[arg(long, default_value_t = 1, allow_negative_numbers = true)]
        amount: i64,
    },
    /// Offer a value to a maximum or a minimum.
    Offer {
        #[command(flatten)]
        target: Target,
        /// The value.
        #[arg(long, allow_negative_numbers = true)]
        value: i64,
    },
}

#[derive(clap::Args)]
struct Target {
    /// The variable.
    variable: String,
    /// The key, with commas between its columns.
    #[arg(allow_negative_numbers = true)]
    key: Option<String>,
}

pub fn run(Options { action, saved, connection }: Options) -> Result<()> {
    let mut client = connection.client()?;
    let wait = if saved { Durability::Saved } else { Durability::Safe };
    let (written, reply) = match action {
        Action::Single(single) => {
            let op = single.operation(&mut client)?;
            (None, client.write(vec![op], wait).map_err(explain)?)
        }
        Action::Bulk(options) => {
            let (written, reply) = bulk::operations::run(&options, &mut client, wait)?;
            (Some((written, "operation")), reply)
        }
        Action::Commit { stamp: path } => {
            let stamp = driftwood_text::read(&path)
                .with_context(|| format!("cannot read {}", path.display()))?;
            (None, client.commit(stamp.trim().into(), wait)?)
        }
    };
    report(&reply, wait, client.seat(), written).print(connection.access.json)
}

/// What came of writing at the edge in `seat`: one operation, or a number of something.
pub fn report(
    reply: &WriteReply,
    asked: Durability,
    seat: usize,
    written: Option<(usize, &str)>,
) -> Answer {
    let mut json = json!({ "state": reply.state, "token": reply.token, "edge": seat });
    let mut text = verdict(reply, asked, seat);
    if reply.expired > 0 {
        json["expired"] = reply.expired.into();
    }
    if reply.overruled > 0 {
        json["overruled"] = reply.overruled.into();
    }
    if let Some((count, noun)) = written {
        json["written"] = count.into();
        text = format!("Wrote {}. {text}", counted(count, noun));
    }
    Answer::of_change(text, json)
}

/// Why a write failed. If it is in doubt, keeps its stamp and says how to settle it.
pub fn explain(error: Error) -> anyhow::Error {
    let Error::InDoubt { stamp, .. } = &error else {
        return anyhow!("{}", error.to_string().trim_start_matches("ops[0]: "));
    };
    let keep = || {
        let (mut file, path) =
            tempfile::Builder::new().prefix("driftwood-stamp-").tempfile()?.keep()?;
        file.write_all(stamp.as_bytes())?;
        anyhow::Ok(shell_word(&path))
    };
    match keep() {
        Ok(path) => {
            anyhow!("{error}\nDo not write it again. To settle it: driftwood write commit {path}")
        }
        Err(cause) => anyhow!(
            "{error}\nIts stamp cannot be kept ({cause}), so read before you write it again"
        ),
    }
}

/// A write that is only saved still succeeds: a script that tried it again would count it twice.
fn verdict(reply: &WriteReply, asked: Durability, seat: usize) -> String {
    let state = match (reply.state, asked) {
        (Durability::Safe, _) => format!("Safe, through edge {seat}."),
        (Durability::Saved, Durability::Saved) => format!("Saved at edge {seat}."),
        (Durability::Saved, Durability::Safe) => {
            format!(
                "Saved at edge {seat}, but not yet safe: no second edge has confirmed it. It will be passed on."
            )
        }
    };
    let state = match reply.overruled {
        0 => state,
        count => format!("{state} Overruled: {count}. Those rows had a later write, and keep it."),
    };
    match reply.expired {
        0 => state,
        count => format!("{state} Expired: {count}. Their day has closed, so they count nowhere."),
    }
}

impl Single {
    fn operation(self, client: &mut Client) -> Result<Operation> {
        let mut resolve = |Target { variable, key }| {
            let relation: RelationSchema = schema::find(client, &variable)?;
            anyhow::Ok((variable, parse_key(&relation, key.as_deref())?, relation))
        };
        Ok(match self {
            Self::Insert { variable, columns } => {
                let (variable, _, relation) = resolve(Target { variable, key: None })?;
                Operation::Insert { variable, row: parse_columns(&relation, &columns)? }
            }
            Self::Update { variable, key, columns } => {
                let (variable, key, relation) = resolve(Target { variable, key: Some(key) })?;
                Operation::Update { variable, key, set: parse_columns(&relation, &columns)? }
            }
            Self::Delete(target) => {
                let (variable, key, _) = resolve(target)?;
                Operation::Delete { variable, key }
            }
            Self::Add { target, amount } => {
                let (variable, key, _) = resolve(target)?;
                Operation::Add { variable, key, amount }
            }
            Self::Offer { target, value } => {
                let (variable, key, _) = resolve(target)?;
                Operation::Offer { variable, key, value }
            }
        })
    }
}
