//! `driftwood ledger seal`. It may be repeated, and carries on where it stopped.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use driftwood_client::{
    Client, Profile,
    api::{LedgerStatus, SealRequest},
};
use driftwood_protocol::{Charter, EdgeId, Goal, LedgerId, Progress, Steward};
use serde_json::json;

use super::{Site, doubts};
use crate::answer::Answer;

const PATIENCE: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Options {
    /// The ledger.
    ledger: u16,
    /// Seal it though a keeper has a copy, such as an old backup. Its unfolded updates fall in doubt.
    #[arg(long)]
    anyway: bool,
    #[command(flatten)]
    site: Site,
}

pub fn run(&Options { ledger, anyway, ref site }: &Options) -> Result<()> {
    let mut folder = site.folder()?;
    let profile = folder.administrator()?;
    let charter = Client::starting_at(&profile, 0)?.charter()?;
    let keepers = charter.layout.keepers(LedgerId(ledger));
    let first = keepers.first().with_context(|| format!("there is no ledger {ledger}"))?;
    if !charter.seals.contains(LedgerId(ledger)) {
        keepers.iter().try_for_each(|&keeper| check_is_lost(&profile, keeper, ledger, anyway))?;
    }
    let sealed = Client::only_at(&profile, first.0.into())?.seal(SealRequest { ledger, anyway })?;
    let charter = succeed(&profile, LedgerId(ledger), sealed.charter)?;
    folder.record(&charter)?;

    let open = charter.layout.ledgers_of(*first).filter(|&it| !charter.seals.contains(it));
    let successor = open.last().context("its keepers have no other ledger")?;
    let doubts = doubts::fetch(&profile, &charter, ledger)?;
    let text = format!(
        "Ledger {ledger} is sealed, and keeps the totals that it had published. Edge {first} now counts in ledger {successor}.\n\
         {}\nDevices add to that as they return. `driftwood ledger doubts {ledger}` lists it.",
        doubts::summary(&doubts)
    );
    let json = json!({ "sealed": ledger, "successor": successor, "doubts": doubts });
    Answer::new(text, json).print(site.json)
}

/// Only an edge that runs in the seat, with nothing on its disk, shows that the old disk is gone.
fn check_is_lost(profile: &Profile, keeper: EdgeId, ledger: u16, anyway: bool) -> Result<()> {
    let started = Instant::now();
    let mut client = Client::only_at(profile, keeper.0.into())?.with_patience(Duration::ZERO);
    loop {
        let status = client.status().with_context(|| {
            format!(
                "edge {keeper} does not answer, and may still have ledger {ledger}; start it, or \
                 if it is gone, `driftwood cluster replace {keeper}`"
            )
        })?;
        let kept = status.ledgers.iter().find(|it| it.ledger == ledger);
        match kept.filter(|it| status.caught_up && it.awaited.is_empty()) {
            Some(LedgerStatus { destroyed, sealed, .. }) if *destroyed || *sealed || anyway => {
                return Ok(());
            }
            Some(LedgerStatus { writers, .. }) => bail!(
                "edge {keeper} has a copy of ledger {ledger}, with {writers} writers, so it is not \
                 sealed; if that is only an old backup, use --anyway"
            ),
            None => ensure!(
                started.elapsed() < PATIENCE,
                "edge {keeper} is still recovering ledger {ledger}; see `driftwood status`"
            ),
        }
        thread::sleep(PAUSE);
    }
}

fn succeed(profile: &Profile, sealed: LedgerId, charter: Charter) -> Result<Charter> {
    let (mut steward, started) =
        (Steward::new(Goal::Succeed(sealed), charter, rand::random()), Instant::now());
    loop {
        let ask = |edge: EdgeId| {
            let client = Client::only_at(profile, edge.0.into()).ok()?;
            client.with_patience(Duration::ZERO).amend(steward.charter()).ok()
        };
        let testimonies = Vec::from_iter(steward.audience().into_iter().filter_map(ask));
        match steward.hear(&testimonies)? {
            Progress::Done => return Ok(steward.charter().clone()),
            Progress::Moving => {}
            _ if started.elapsed() < PATIENCE => thread::sleep(PAUSE),
            waiting => {
                bail!("it is sealed, but has no successor yet ({waiting:?}); run this again")
            }
        }
    }
}
