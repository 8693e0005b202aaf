//! `driftwood wait`: a threshold read.

use std::time::Duration;

use anyhow::{Context, Result};
use driftwood_client::api::Condition;
use indicatif::{ProgressBar, ProgressFinish};
use serde_json::json;

use super::{
    Connection,
    rows::{parse_key, rows_table},
    schema,
};
use crate::{answer::Answer, text::seconds};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("condition").required(true))]
pub struct Options {
    /// The variable.
    name: String,
    /// The key, with commas between its columns.
    #[arg(allow_negative_numbers = true)]
    key: Option<String>,
    /// Until a counter or a maximum is at least this.
    #[arg(long, group = "condition", value_name = "N", allow_negative_numbers = true)]
    at_least: Option<i64>,
    /// Until a minimum is at most this.
    #[arg(long, group = "condition", value_name = "N", allow_negative_numbers = true)]
    at_most: Option<i64>,
    /// Until a grow-only set has the key, or its flag is raised.
    #[arg(long, group = "condition")]
    present: bool,
    /// Fail after this long [default: never].
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    timeout: Option<Duration>,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(options: &Options) -> Result<()> {
    let mut client = options.connection.client()?;
    let relation = schema::find(&mut client, &options.name)?;
    let key = parse_key(&relation, options.key.as_deref())?;
    let bound = options.at_least.map(Condition::AtLeast).or(options.at_most.map(Condition::AtMost));
    let (until, timeout) =
        (bound.unwrap_or(Condition::Present), options.timeout.unwrap_or(Duration::MAX));

    let spinner =
        ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear).with_message("Waiting");
    spinner.enable_steady_tick(Duration::from_millis(100));
    let page = client.wait_until(&options.name, key, until, timeout)?;
    drop(spinner);
    let page = page.with_context(|| {
        format!("not reached within {timeout:?}; raise --timeout, or leave it out")
    })?;
    Answer::new(rows_table(&relation, &page.rows), json!(page))
        .print(options.connection.access.json)
}
