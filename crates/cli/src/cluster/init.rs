//! `driftwood cluster init`: the files for edges that will run elsewhere.

use std::path::PathBuf;

use anyhow::Result;
use driftwood_edge::cluster::ClusterFolder;
use driftwood_protocol::{Layout, LedgerId};
use serde_json::json;

use super::address::{self, Place};
use crate::{
    answer::Answer,
    table::table,
    text::{counted, shell_word},
};

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  driftwood cluster init edge-a.example.com edge-b.example.com 203.0.113.7:443,10.0.0.7:7401
  driftwood cluster init a1@zone-a a2@zone-a b1@zone-b b2@zone-b c1@zone-c c2@zone-c

Each ledger's keepers are put in different failure domains. If edges name none, they keep
ledgers in consecutive threes.")]
pub struct Options {
    /// Each edge, in order of seat: HOST[:PORT] for clients (port 7400 unless given), then perhaps
    /// a comma and HOST[:PORT] for other edges (the next port unless given), then perhaps @ and
    /// the name of its failure domain.
    #[arg(value_name = "ADDRESS", required = true, value_parser = address::place)]
    edges: Vec<Place>,
    /// The folder to make.
    #[arg(long, value_name = "DIR", env = "DRIFTWOOD_CLUSTER", default_value = super::FOLDER)]
    cluster: PathBuf,
    /// Print JSON.
    #[arg(long)]
    json: bool,
}

pub fn run(Options { edges, cluster, json }: Options) -> Result<()> {
    let (edges, domains): (Vec<_>, _) =
        edges.into_iter().map(|it| (it.addresses, it.domain)).unzip();
    address::check_distinct(&edges)?;
    let folder = ClusterFolder::create_with(&cluster, edges, Layout::for_domains(domains)?)?;
    let (edges, profile) = (&folder.file().edges, folder.operator_profile_path());
    let rows =
        edges.iter().enumerate().map(|(seat, it)| [seat.to_string(), it.url(), it.peer.clone()]);
    let warnings = warnings(&folder.file().ledgers);
    let text = format!(
        "{table}\n\n\
         Made a cluster of {count} in {path}.\n\n\
         1. Give the machine of edge N your SQL file, and these, in a folder of their own:\n     \
              cluster.toml  ca.pem  edges/N/\n\
         2. Run there, with the witness on a second volume that is never backed up:\n     \
              driftwood serve APP.sql --cluster FOLDER --edge N --witness DIR\n\
         3. Run here:\n     \
              driftwood status --wait 60 --profile {word}\n\n\
         Keep authority/ and operator.toml off the edges: they give every right.",
        table = [vec![table(["edge", "for clients", "for edges"], rows)], warnings.clone()]
            .concat()
            .join("\n\n"),
        count = counted(edges.len(), "edge"),
        path = cluster.display(),
        word = shell_word(&profile),
    );
    let made =
        json!({ "cluster": cluster, "profile": profile, "edges": edges, "warnings": warnings });
    Answer::of_change(text, made).print(json)
}

/// What no placement in these failure domains could avoid.
fn warnings(layout: &Layout) -> Vec<String> {
    let has_clash = |&ledger: &LedgerId| {
        let keepers = layout.keepers(ledger);
        keepers.iter().any(|&a| keepers.iter().any(|&b| a < b && layout.share_domain(a, b)))
    };
    let (exposed, idle) = (
        layout.ledgers().filter(has_clash).count(),
        layout.edges().filter(|&edge| layout.ledgers_of(edge).next().is_none()).count(),
    );
    let mut warnings = Vec::new();
    if exposed > 0 {
        warnings.push(format!(
            "warning: there are fewer than three failure domains, so one has several keepers of {}.",
            counted(exposed, "ledger")
        ));
    }
    if idle > 0 {
        warnings.push(format!(
            "warning: one failure domain has too many of the edges, which leaves {} with no ledger \
             to keep, and others with more.",
            counted(idle, "edge")
        ));
    }
    warnings
}
