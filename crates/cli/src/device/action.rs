//! The commands that give one answer, alone or in the shell.

use std::time::{Duration, SystemTime};

use anyhow::{Result, anyhow};
use clap::{Args, Subcommand};
use driftwood::flow::Relation;
use driftwood::{Device, Key, Row, TallyOp, Write};
use driftwood_edge::api::{key_from_json, row_to_json, value_to_json};
use indicatif::HumanDuration;
use serde_json::json;

use super::{Folder, rows, sync, undelivered};
use crate::answer::Answer;
use crate::table::{rows_table, table, value_cell};
use crate::text::counted;

#[derive(Subcommand)]
pub enum Action {
    /// Add to a counter, once for each key given, in one commit.
    Add {
        #[command(flatten)]
        target: Target,
        /// How much to add each time.
        #[arg(long, default_value_t = 1, allow_negative_numbers = true)]
        amount: i64,
    },
    /// Put a row in a table, given as COLUMN=VALUE …; or put keys in a set, or raise their flags.
    Insert(Target),
    /// Change some columns of a table's row.
    Update {
        /// The table.
        table: String,
        /// The row's key, with commas between its columns.
        #[arg(allow_negative_numbers = true)]
        key: String,
        /// The new values. A column that may be null takes NULL.
        #[arg(value_name = "COLUMN=VALUE", required = true)]
        columns: Vec<String>,
    },
    /// Take rows out of a table.
    Delete(Target),
    /// Take keys out of a set.
    Remove(Target),
    /// Offer a value to a maximum or a minimum.
    Offer {
        #[command(flatten)]
        target: Target,
        /// The value.
        #[arg(long, allow_negative_numbers = true)]
        value: i64,
    },
    /// Hold a variable or view from now on.
    Subscribe {
        /// The variable or view.
        name: String,
    },
    /// Stop holding a variable or view, and forget its rows.
    Unsubscribe {
        /// The variable or view.
        name: String,
    },
    /// Print the rows of a variable or view.
    List {
        /// The variable or view.
        name: String,
        /// Print at most this many.
        #[arg(long)]
        limit: Option<usize>,
    },
    /// Print the rows under one key. For a tally, print what this device knows of it.
    Get {
        /// The variable or view.
        name: String,
        /// The key, with commas between its columns.
        #[arg(allow_negative_numbers = true)]
        key: Option<String>,
    },
    /// Answer one SELECT from what the device holds.
    Query {
        /// The query.
        sql: String,
    },
    /// Hand over the writes, and bring what the device holds up to date.
    Sync {
        /// Try only this edge, once: its seat or its URL.
        #[arg(long, value_name = "EDGE")]
        at: Option<String>,
    },
    /// Show what is saved, safe and folded, and what the device holds.
    Status,
    /// Print the writes that are not safe, and why: pending, waiting or refused. Also those that are overruled or expired.
    Undelivered,
    /// Let go of writes that are refused, waiting, overruled, expired or in doubt, so that syncs can be safe again.
    Discard {
        /// Their numbers, as `undelivered` prints them [default: all that are refused, overruled, expired or in doubt].
        #[arg(value_name = "WRITE")]
        writes: Vec<u64>,
    },
    /// Replace the token.
    Token {
        /// A token for the same device.
        token: String,
    },
}

#[derive(Args)]
pub struct Target {
    /// The variable.
    tally: String,
    /// Each key, with commas between its columns.
    #[arg(value_name = "KEY", allow_negative_numbers = true)]
    keys: Vec<String>,
}

impl Action {
    pub fn run(self, folder: &mut Folder) -> Result<Answer> {
        let device = &folder.device;
        match self {
            Self::Add { target, amount } => target.write(device, TallyOp::Add(amount)),
            Self::Insert(Target { tally, keys })
                if relation(device, &tally)?.tally_kind().is_none() =>
            {
                rows::insert(device, tally, &keys)
            }
            Self::Update { table, key, columns } => rows::update(device, table, &key, &columns),
            Self::Delete(Target { tally, keys }) => rows::delete(device, &tally, &keys),
            Self::Insert(target) => target.write(device, TallyOp::Insert),
            Self::Remove(target) => target.write(device, TallyOp::Remove),
            Self::Offer { target, value } => target.write(device, TallyOp::Offer(value)),
            Self::Subscribe { name } => {
                device.subscribe(&name)?;
                let text = format!("Subscribed to {name}. The next sync fills it.");
                Ok(Answer::of_change(text, json!({ "subscribed": name })))
            }
            Self::Unsubscribe { name } => {
                device.unsubscribe(&name)?;
                Ok(Answer::of_change(
                    format!("Unsubscribed from {name}."),
                    json!({ "unsubscribed": name }),
                ))
            }
            Self::List { name, limit } => list(device, &name, limit.unwrap_or(usize::MAX)),
            Self::Get { name, key } => get(device, &name, key.as_deref()),
            Self::Query { sql } => query(device, &sql),
            Self::Sync { at } => sync::run(folder, at.as_deref()),
            Self::Status => status(device),
            Self::Undelivered => undelivered::list(device),
            Self::Discard { writes } => undelivered::discard(device, writes),
            Self::Token { token } => {
                folder.set_token(token)?;
                Ok(Answer::of_change("The token is replaced.", json!({ "replaced": true })))
            }
        }
    }
}

impl Target {
    fn write(&self, device: &Device, op: TallyOp) -> Result<Answer> {
        let relation = relation(device, &self.tally)?;
        // A tally with no key columns has one key, the empty one.
        let keys =
            self.keys.iter().map(|key| Some(&**key)).chain(self.keys.is_empty().then_some(None));
        let write = |key| Ok(Write::new(&self.tally, parse_key(relation, key)?, op));
        let writes = keys.map(write).collect::<Result<Vec<_>>>()?;
        let (before, saved) = (device.status()?.saved, device.write(&writes)?.0);
        if relation.is_local() {
            let text = format!("Saved {} on this device alone.", writes.len());
            return Ok(Answer::of_change(text, json!({ "written": writes.len(), "saved": saved })));
        }
        // A write that changes nothing, such as an add of 0, makes no update.
        let written = saved.saturating_sub(before);
        let mut text = format!("Saved {written} on this device, {saved} in all.");
        if written < writes.len() as u64 {
            text +=
                &format!(" {} changed nothing.", counted(writes.len() - written as usize, "write"));
        }
        Ok(Answer::of_change(text, json!({ "written": written, "saved": saved })))
    }
}

fn list(device: &Device, name: &str, limit: usize) -> Result<Answer> {
    let (rows, count, digest): (Vec<_>, _, _) =
        device.read(name, |rows| (rows.iter().take(limit).collect(), rows.len(), rows.digest()))?;
    let relation = relation(device, name)?;
    let text =
        format!("{}\n{} of {}", rows_table(relation, &rows), rows.len(), counted(count, "row"));
    let digest = format!("{digest:016x}");
    Ok(Answer::new(
        text,
        json!({ "rows": json_rows(relation, &rows), "count": count, "digest": digest }),
    ))
}

fn get(device: &Device, name: &str, key: Option<&str>) -> Result<Answer> {
    let relation = relation(device, name)?;
    let key = parse_key(relation, key)?;
    if relation.tally_kind().is_some() && key.len() == relation.key_len {
        let value = device.value(name, key)?;
        return Ok(Answer::new(value.to_string(), json!({ "value": value_to_json(&value) })));
    }
    let rows: Vec<_> = device.read(name, |rows| rows.with_prefix(&key).collect())?;
    let text = if rows.is_empty() { "No such row.".into() } else { rows_table(relation, &rows) };
    Ok(Answer::new(text, json!({ "rows": json_rows(relation, &rows) })))
}

fn query(device: &Device, sql: &str) -> Result<Answer> {
    let driftwood::Answer { columns, rows } = device.query(sql, &[])?;
    let cells = rows.iter().map(|row| row.iter().map(value_cell));
    let text = format!("{}\n{}.", table(&columns, cells), counted(rows.len(), "row"));
    let to_json = |row: &Row| columns.iter().cloned().zip(row.iter().map(value_to_json)).collect();
    let rows: Vec<serde_json::Value> = rows.iter().map(to_json).collect();
    Ok(Answer::new(text, json!({ "columns": columns, "rows": rows })))
}

fn status(device: &Device) -> Result<Answer> {
    let status = device.status()?;
    let ago = |ms| {
        let age = (SystemTime::UNIX_EPOCH + Duration::from_millis(ms)).elapsed();
        format!("{} ago", HumanDuration(age.unwrap_or_default()))
    };
    let last_sync = status.last_sync_ms.map_or_else(|| "never".into(), ago);
    let counts = [status.saved, status.safe, status.folded, status.writers, status.home.0.into()];
    let cells = counts.map(|count| count.to_string()).into_iter().chain([last_sync]);
    let mut text = table(["saved", "safe", "folded", "writers", "ledger", "last sync"], [cells]);

    let mut json = json!(status);
    json["holds"] = json!({});
    for name in device.subscriptions()? {
        let count = device.read(&name, |rows| rows.len())?;
        text += &format!("\nHolds {name}: {}.", counted(count, "row"));
        json["holds"][name] = count.into();
    }
    if status.in_doubt > 0 {
        let updates = status.in_doubt;
        text += &format!(
            "\nIn doubt: {updates}. Their ledger lost data, or a clone used their stamps."
        );
    }
    if status.waiting + status.refused > 0 {
        text += &format!(
            "\nWaiting: {}. Refused: {}. `undelivered` lists them.",
            status.waiting, status.refused
        );
    }
    if status.overruled > 0 {
        text += &format!(
            "\nOverruled: {}. These writes lost to later ones of their rows. `undelivered` lists them.",
            status.overruled
        );
    }
    if status.expired > 0 {
        text +=
            &format!("\nExpired: {}. Their day had closed before they were safe.", status.expired);
    }
    if status.blind > 0 {
        text += &format!(
            "\nBlind: {}. They are to a set that this role may not read, and may have no effect.",
            status.blind
        );
    }
    if status.forks > 0 {
        text += "\nThis device was cloned together with its witness, and some writes may be lost.";
    }
    Ok(Answer::new(text, json))
}

pub fn relation<'a>(device: &'a Device, name: &str) -> Result<&'a Relation> {
    let id = device.app().find(name).ok_or_else(|| driftwood::Error::UnknownName(name.into()))?;
    Ok(&device.app()[id])
}

pub fn json_rows(relation: &Relation, rows: &[Row]) -> serde_json::Value {
    rows.iter().map(|row| row_to_json(relation, row)).collect()
}

pub fn parse_key(relation: &Relation, text: Option<&str>) -> Result<Key> {
    let columns = relation.columns.iter().take(relation.key_len.max(1));
    let values = crate::key::parse(&Vec::from_iter(columns.map(|it| it.ty)), text)?;
    key_from_json(relation, &values).map_err(|why| anyhow!(why))
}
