//! `driftwood ledger doubts`.

use anyhow::{Context, Result};
use driftwood_client::{Client, Profile, api::Doubts};
use driftwood_protocol::{Charter, LedgerId};
use serde_json::json;

use super::Site;
use crate::{answer::Answer, table::table, text::counted};

/// How many keys, and how many writers, people are shown.
const ROWS_MAX: usize = 30;

#[derive(clap::Args)]
pub struct Options {
    /// The sealed ledger.
    ledger: u16,
    #[command(flatten)]
    site: Site,
}

pub fn run(&Options { ledger, ref site }: &Options) -> Result<()> {
    let profile = site.folder()?.administrator()?;
    let doubts = fetch(&profile, &Client::starting_at(&profile, 0)?.charter()?, ledger)?;
    let keys = doubts.keys.iter().take(ROWS_MAX);
    let keys = keys.map(|it| {
        [
            it.variable.clone(),
            json!(it.key).to_string(),
            it.value.to_string(),
            it.missing_max.to_string(),
        ]
    });
    let writers =
        doubts.writers.iter().take(ROWS_MAX).map(|it| [it.writer.clone(), it.updates.to_string()]);
    let mut sections = vec![summary(&doubts)];
    if !doubts.keys.is_empty() {
        sections.push(table(["variable", "key", "in doubt", "missing at most"], keys));
    }
    if !doubts.writers.is_empty() {
        sections.push(table(["writer", "updates"], writers));
    }
    if doubts.keys.len().max(doubts.writers.len()) > ROWS_MAX {
        sections.push(format!("These are the first {ROWS_MAX}. --json lists all."));
    }
    Answer::new(sections.join("\n\n"), json!(doubts)).print(site.json)
}

/// From the first keeper that answers. They all come to have the same.
pub fn fetch(profile: &Profile, charter: &Charter, ledger: u16) -> Result<Doubts> {
    let mut outcome = None;
    for keeper in charter.layout.keepers(LedgerId(ledger)) {
        if outcome.insert(Client::only_at(profile, keeper.0.into())?.doubts(ledger)).is_ok() {
            break;
        }
    }
    Ok(outcome.with_context(|| format!("there is no ledger {ledger}"))??)
}

pub fn summary(doubts: &Doubts) -> String {
    format!(
        "In doubt so far: {} to {}, from {}.",
        counted(doubts.writers.iter().map(|it| it.updates as usize).sum::<usize>(), "update"),
        counted(doubts.keys.len(), "key"),
        counted(doubts.writers.len(), "writer"),
    )
}
