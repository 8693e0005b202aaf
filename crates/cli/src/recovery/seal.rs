//! `driftwood ledger seal`. It may be repeated, and carries on where it stopped.

use anyhow::{Context, Result, bail};
use driftwood_client::api::{LedgerStatus, SealRequest};
use driftwood_protocol::{EdgeId, Goal, LedgerId};
use serde_json::json;

use super::doubts;
use crate::cluster::change::{self, Change};

#[derive(clap::Args)]
pub struct Options {
    /// The ledger.
    ledger: u16,
    /// Seal it though a keeper has a copy, such as an old backup. Its unfolded updates fall in doubt.
    #[arg(long)]
    anyway: bool,
    #[command(flatten)]
    change: change::Options,
}

pub fn run(&Options { ledger, anyway, ref change }: &Options) -> Result<()> {
    let (mut change, id) = (Change::open(change)?, LedgerId(ledger));
    change.check_has_authority()?;
    let keepers = change.charter.layout.keepers(id).to_vec();
    let &first = keepers.first().with_context(|| format!("there is no ledger {ledger}"))?;
    while !change.charter.seals.contains(id) {
        keepers.iter().try_for_each(|&keeper| check_is_lost(&change, keeper, ledger, anyway))?;
        match change.ask([first], |client| client.seal(SealRequest { ledger, anyway }))?.pop() {
            Some((_, testimony)) => change.learn(&change.vet(first, &testimony.charter))?,
            None => change.wait_for(&format!("edge {first} to seal it"))?,
        }
    }
    change.pursue(Goal::Succeed(id), |_, _| Ok(()))?;

    let charter = &change.charter;
    let open = charter.layout.ledgers_of(first).filter(|&it| !charter.seals.contains(it));
    let successor = open.last().context("its keepers have no other ledger")?;
    let doubts = doubts::fetch(&change.folder.administrator()?, charter, ledger)?;
    let text = format!(
        "Ledger {ledger} is sealed, and keeps the totals that it had published. \
         Edge {first} now counts in ledger {successor}.\n{}\n\
         Devices add to that as they return. `driftwood ledger doubts {ledger}` lists it.",
        doubts::summary(&doubts)
    );
    change.conclude(text, json!({ "sealed": ledger, "successor": successor, "doubts": doubts }))
}

/// Only an edge that runs in the seat, with nothing on its disk, shows that the old disk is gone.
fn check_is_lost(change: &Change, keeper: EdgeId, ledger: u16, anyway: bool) -> Result<()> {
    loop {
        let Some((_, status)) = change.statuses(&[keeper])?.pop() else {
            bail!(
                "edge {keeper} does not answer, and may still have ledger {ledger}; start it, or \
                 if it is gone, `driftwood cluster replace {keeper}`"
            );
        };
        let kept = status.ledgers.iter().find(|it| it.ledger == ledger);
        // An old disk that has folded what its mates lack may wait for them for good. Only a seal ends that.
        match kept.filter(|it| status.caught_up && (anyway || it.awaited.is_empty())) {
            Some(it) if it.destroyed || it.sealed || anyway => return Ok(()),
            // It has counted nothing, as when it was lost before any other edge had heard from it.
            Some(it) if it.writers == 0 && it.unfolded_batches == 0 => return Ok(()),
            Some(LedgerStatus { writers, .. }) => bail!(
                "edge {keeper} has a copy of ledger {ledger}, with {writers} writers, so it is not \
                 sealed; if that is only an old backup, or has all been written since the loss, use --anyway"
            ),
            None => change.wait_for(&format!("edge {keeper} to hear from its mates"))?,
        }
    }
}
