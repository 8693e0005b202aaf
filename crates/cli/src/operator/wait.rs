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
    /// The tally or view.
    name: String,
    /// The key, with commas between its columns.
    #[arg(allow_negative_numbers = true)]
    key: Option<String>,
    /// Until a counter, a maximum, or a sum or count of what only grows is at least this.
    #[arg(long, group = "condition", value_name = "N", allow_negative_numbers = true)]
    at_least: Option<i64>,
    /// Until a minimum is at most this.
    #[arg(long, group = "condition", value_name = "N", allow_negative_numbers = true)]
    at_most: Option<i64>,
    /// Until a grow-only set or a view has the key for good, or its flag is raised.
    #[arg(long, group = "condition")]
    present: bool,
    /// The column of a view that is compared [default: the last].
    #[arg(long, value_name = "NAME", conflicts_with = "present")]
    column: Option<String>,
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
    let page = client.wait_until_in(options.column.clone(), &options.name, key, until, timeout)?;
    drop(spinner);
    let page = page.with_context(|| {
        format!("not reached within {timeout:?}; raise --timeout, or leave it out")
    })?;
    Answer::new(rows_table(&relation, &page.rows), json!(page))
        .print(options.connection.access.json)
}
