//! `driftwood cluster grow`: more edges, and the ledgers to go with them.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use driftwood_edge::cluster::Addresses;
use driftwood_protocol::{Goal, Newcomer, Progress};
use serde_json::json;

use super::{
    address::{self, Place},
    change::{self, Change},
};
use crate::text::{counted, listed};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  driftwood cluster grow edge-d.example.com@zone-1 edge-e.example.com@zone-2
  driftwood cluster grow --to 30        (for a cluster that `cluster up` runs)")]
pub struct Options {
    /// Each new edge, as for `cluster init`: HOST[:PORT][,HOST[:PORT]][@DOMAIN].
    #[arg(value_name = "ADDRESS", value_parser = address::place, required_unless_present = "to")]
    edges: Vec<Place>,
    /// Add edges on this machine until there are this many.
    #[arg(long, value_name = "N", conflicts_with = "edges")]
    to: Option<u16>,
    #[command(flatten)]
    change: change::Options,
}

pub fn run(Options { edges, to, change }: Options) -> Result<()> {
    let mut change = Change::open(&change)?;
    let note = format!("grow-to-{}", to.unwrap_or_default());
    let places = match to {
        Some(count) => change.recall(&note, || local_places(&change, count))?,
        None => edges,
    };
    check(&change, &places)?;
    let newcomer = |Place { addresses, domain }| Newcomer { member: addresses.member(0), domain };
    let was_alone = change.charter.layout.edges().count() == 1;
    let mut equipped = BTreeSet::new();
    let seats = change.pursue(
        Goal::Grow(places.into_iter().map(newcomer).collect()),
        |change, progress| {
            let Progress::Newcomers(edges) = progress else { return Ok(()) };
            edges
                .iter()
                .filter(|&&edge| equipped.insert(edge))
                .try_for_each(|&edge| change.equip(edge))
        },
    )?;
    change.forget(&note);

    let layout = change.charter.layout.clone();
    let (edges, ledgers) = (layout.edges().count(), layout.ledgers().len());
    let mut text =
        format!("The cluster has {} and {}", counted(edges, "edge"), counted(ledgers, "ledger"));
    if !seats.is_empty() {
        text += &format!(", with {}", listed("new edge", &seats));
    }
    if was_alone && !change.is_local() {
        text += ".\nIf the first edge cannot write its own cluster.toml, give it the new one now";
    }
    change.conclude(text + ".", json!({ "added": seats, "edges": edges, "ledgers": ledgers }))
}

fn local_places(change: &Change, count: u16) -> Result<Vec<Place>> {
    ensure!(change.is_local(), "--to is for a cluster that `cluster up` runs; give addresses");
    let present = change.charter.layout.edges().count();
    let missing = usize::from(count).checked_sub(present);
    ensure!(
        missing.is_some(),
        "the cluster has {present} edges; to shrink it, use `cluster retire`"
    );
    let places = Addresses::loopback(missing.unwrap_or_default())?.into_iter();
    Ok(places.map(|addresses| Place { addresses, domain: String::new() }).collect())
}

/// An address may be named again, by a run that carries on, but not given to a second edge.
fn check(change: &Change, places: &[Place]) -> Result<()> {
    let file = change.folder.file();
    let present = Vec::from_iter(file.ledgers.edges().map(|it| &file.edges[usize::from(it.0)]));
    ensure!(
        present.iter().all(|edge| edge.client != edge.peer),
        "edge 0 runs alone, with no port for other edges. Give it one with `cluster replace 0 \
         ADDRESS --force`, and start it again with --cluster; it keeps its data"
    );
    let new = places.iter().map(|place| &place.addresses).filter(|it| !present.contains(it));
    address::check_distinct(new.chain(present.iter().copied()))
}
