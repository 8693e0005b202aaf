//! `driftwood cluster finish-restore`: an operator's word that every other machine is given up.

use anyhow::{Result, ensure};

use super::change::{self, Change};

pub fn run(options: &change::Options) -> Result<()> {
    let mut change = Change::open(options)?;
    ensure!(change.charter.restoration > 0, "this cluster has never been restored");
    // An edge may not yet have told the others of a rival.
    change.amend(change.charter.layout.edges().collect::<Vec<_>>())?;
    let mut charter = change.charter.clone();
    charter.restores.finish();
    let takers = change.offer(&charter, charter.layout.edges())?;
    ensure!(!takers.is_empty(), "no edge has taken it; see `driftwood status`, and try again");
    change.conclude_offer("The restore is finished", &takers)
}
