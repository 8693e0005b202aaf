//! `driftwood cluster confirm-date`: an operator's word that days have passed which no edge has seen.

use anyhow::{Result, ensure};
use driftwood_client::api::EdgeStatus;
use driftwood_flow::Date;
use serde_json::json;

use super::change::{self, Change};

#[derive(clap::Args)]
#[command(after_help = "\
Needed after every edge has been off for over a day, restored from an older backup, or had its clock
put forward by over an hour. The days up to
this date then close, and that is final. So take it from a calendar, and not from an edge's clock.")]
pub struct Options {
    /// Today in UTC.
    #[arg(value_name = "YYYY-MM-DD")]
    date: Date,
    #[command(flatten)]
    change: change::Options,
}

pub fn confirm(Options { date, change }: &Options) -> Result<()> {
    let change = Change::open(change)?;
    loop {
        let answers = change.ask(change.charter.layout.edges(), |client| {
            client.confirm_date(date.to_string())?;
            client.status()
        })?;
        let uses_days = |(_, it): &(_, EdgeStatus)| it.agreed_date.is_some() || it.lacks_date;
        ensure!(
            answers.is_empty() || answers.iter().any(uses_days),
            "this application has no use for a date"
        );
        let agreed =
            answers.iter().filter_map(|(_, it)| it.agreed_date.as_ref()?.parse::<Date>().ok());
        if let Some(agreed) = agreed.max().filter(|agreed| agreed >= date) {
            let text = format!("The cluster's date is {agreed}.");
            return change.conclude(text, json!({ "agreed_date": agreed.to_string() }));
        }
        change.wait_for(&format!("most edges' clocks to give {date}"))?;
    }
}
