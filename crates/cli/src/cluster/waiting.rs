//! `driftwood cluster stop-waiting` and `cluster found`: an operator's word to an edge in doubt.

use std::path::PathBuf;

use anyhow::{Context, Result};
use driftwood_client::Client;
use driftwood_protocol::EdgeId;
use serde_json::json;

use super::change::{self, Change};
use crate::{answer::Answer, text::listed};

#[derive(clap::Args)]
#[command(after_help = "\
Until the edges that were waited for return, reads may lack what only they hold: a row whose
removal was called safe may show again.")]
pub struct StopOptions {
    /// The seats of the edges that wait.
    #[arg(value_name = "N", required = true)]
    edges: Vec<u16>,
    #[command(flatten)]
    change: change::Options,
}

#[derive(clap::Args)]
#[command(after_help = "\
Run it on the edge's own folder, whether or not the edge is running. Never run it if the cluster
has grown since this cluster.toml: what the edge then calls safe may never merge with the others'.")]
pub struct FoundOptions {
    /// The edge's cluster folder [default: that of a cluster started in this folder].
    #[arg(long, value_name = "DIR", env = "DRIFTWOOD_CLUSTER")]
    cluster: Option<PathBuf>,
    /// Print JSON.
    #[arg(long)]
    json: bool,
}

pub fn stop(options: &StopOptions) -> Result<()> {
    let change = Change::open(&options.change)?;
    let edges = Vec::from_iter(options.edges.iter().copied().map(EdgeId));
    if let Some(edge) = edges.iter().find(|&&edge| change.charter.layout.stage(edge).is_none()) {
        anyhow::bail!("the cluster has no edge {edge}");
    }
    let mut left = edges.clone();
    loop {
        let done = change.ask(left.clone(), Client::stop_waiting)?;
        left.retain(|edge| done.iter().all(|(other, ())| other != edge));
        if left.is_empty() {
            break;
        }
        change
            .wait_for(&format!("{} to run, and to hear any other edge", listed("edge", &left)))?;
    }
    let text = format!("Reads are answered at {}.", listed("edge", &edges));
    change.conclude(text, json!({ "edges": edges }))
}

pub fn found(options: &FoundOptions) -> Result<()> {
    let folder = super::open_folder(options.cluster.as_deref())?;
    let seat = folder.only_keeper();
    let seat = seat.context("this cluster has several edges, which catch up with each other")?;
    folder.found()?;
    let text = format!("Edge {seat} is the whole cluster, and will serve what is on its disk.");
    Answer::of_change(text, json!({ "edge": seat })).print(options.json)
}
