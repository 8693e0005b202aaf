//! `driftwood cluster set`: a setting that every edge shares.

use anyhow::{Result, ensure};
use driftwood_edge::cluster::{ReplaceAfter, Rotation};

use super::change::{self, Change};

#[derive(clap::Subcommand)]
pub enum Setting {
    /// How long an edge may be silent before its ledgers go to other edges. At first it is 10m.
    ReplaceAfter {
        /// Such as 30s, 10m or 2h, and at least 5s. Or `never`.
        #[arg(value_name = "TIME")]
        time: ReplaceAfter,
        #[command(flatten)]
        change: change::Options,
    },
}

pub fn run(Setting::ReplaceAfter { time, change }: &Setting) -> Result<()> {
    let mut change = Change::open(change)?;
    let mut charter = change.charter.clone();
    ensure!(
        change.folder.has_present_key(Rotation::Authority, &charter),
        "changing a setting needs the present authority/ca.key; use the folder from which the \
         authority was last rotated"
    );
    charter.settings.set_replace_after_s(time.seconds);
    let takers = change.offer(&charter, charter.layout.edges())?;
    ensure!(!takers.is_empty(), "no edge has taken it; see `driftwood status`, and try again");
    ensure!(
        change.charter.settings == charter.settings,
        "someone else has changed the settings meanwhile; run this again"
    );
    change.conclude_offer(&format!("replace-after is {time}"), &takers)
}
