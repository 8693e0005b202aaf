//! `driftwood restore`. It only writes folders, and starts nothing.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use driftwood_edge::cluster::ClusterFolder;
use driftwood_protocol::{EdgeId, prepare_restored};
use driftwood_store::{Options as StoreOptions, Store};
use indicatif::{ProgressBar, ProgressIterator};
use serde_json::json;

use super::{
    Site,
    manifest::{Manifest, Snapshot, now_ms},
};
use crate::{answer::Answer, operator::status::survey, text::counted};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("what").required(true))]
pub struct Options {
    /// What `driftwood backup` wrote.
    #[arg(value_name = "DIR")]
    backup: PathBuf,
    /// Restore one edge of a cluster that lives on. It catches up with the others.
    #[arg(long, value_name = "N", group = "what")]
    edge: Option<u16>,
    /// Restore a cluster that has lost every disk. No edge may ever start on an earlier folder.
    #[arg(long, group = "what")]
    all: bool,
    /// With --edge, its data folder. With --all, the folder of theirs [default: as `serve` has it].
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    #[command(flatten)]
    site: Site,
}

pub fn run(Options { backup, edge, all, data, site }: &Options) -> Result<()> {
    let (folder, manifest) = (site.folder()?, Manifest::load(backup)?);
    ensure!(manifest.cluster == folder.file().id, "this is a backup of another cluster");
    let (seats, restoration) = match *edge {
        Some(seat) => {
            ensure!(manifest.layout.edges().count() > 1, "this is the only edge; use --all");
            (vec![seat], 0)
        }
        None => {
            check_is_lost(&folder, &manifest)?;
            (
                manifest.layout.edges().map(|it| it.0).collect(),
                now_ms().max(manifest.restoration + 1),
            )
        }
    };
    let target = |&seat: &u16| match data {
        Some(data) if *all => data.join(seat.to_string()),
        data => data.clone().unwrap_or_else(|| folder.data_path(seat)),
    };
    let targets = Vec::from_iter(seats.iter().map(target));
    for target in &targets {
        let is_free = fs::read_dir(target).map_or(true, |mut files| files.next().is_none());
        ensure!(is_free, "{} is not empty; move it away first", target.display());
    }
    let progress = ProgressBar::new(seats.len() as u64);
    for (&seat, target) in seats.iter().zip(&targets).progress_with(progress) {
        restore(backup, source(&manifest, seat)?, seat, restoration, target)?;
    }
    let next = match edge {
        Some(_) => {
            "If its mates have lost their disks too, `driftwood status` will say what to do next."
        }
        None => {
            "What was folded after the backup is lost. What devices still hold will count once."
        }
    };
    let (count, first) = (counted(targets.len(), "data folder"), targets[0].display());
    let text = format!("Wrote {count}, from {first} on. Start each edge on its own.\n{next}");
    Answer::new(text, json!({ "folders": targets, "backup_ms": manifest.began_ms }))
        .print(site.json)
}

/// A ledger that lives on would be told to skip updates that it has.
fn check_is_lost(folder: &ClusterFolder, manifest: &Manifest) -> Result<()> {
    let survey = survey::take(&folder.administrator()?, &ProgressBar::hidden())?;
    let running = survey.edges.iter().find(|edge| edge.status.is_some());
    ensure!(running.is_none(), "some edges still run; stop them all, or restore with --edge");
    ensure!(
        folder.file().ledgers == manifest.layout,
        "the layout has changed since the backup; copy its cluster.toml into the cluster's folder first"
    );
    Ok(())
}

/// The snapshot with the most of the ledgers that `seat` keeps, the edge's own if there is one.
fn source(manifest: &Manifest, seat: u16) -> Result<&Snapshot> {
    let kept = Vec::from_iter(manifest.layout.ledgers_of(EdgeId(seat)).map(|it| it.0));
    let worth = |it: &&Snapshot| {
        (it.edge == seat, kept.iter().filter(|id| it.ledgers.contains(id)).count())
    };
    manifest.snapshots.iter().max_by_key(worth).context("the backup is empty")
}

/// The folder appears whole, or not at all.
fn restore(
    backup: &Path,
    snapshot: &Snapshot,
    seat: u16,
    restoration: u64,
    target: &Path,
) -> Result<()> {
    let target = std::path::absolute(target)?;
    let parent = target.parent().context("the data folder cannot be the root")?;
    fs::create_dir_all(parent)?;
    let (draft, witnesses) = (tempfile::tempdir_in(parent)?, tempfile::tempdir()?);
    snapshot.copy(backup, draft.path())?;
    let mut store =
        Store::open(draft.path(), StoreOptions { witness_folder: witnesses.path().into() })?;
    prepare_restored(&mut store, EdgeId(seat), restoration)?;
    store.commit()?;
    drop(store);
    fs::rename(draft.path(), &target)
        .with_context(|| format!("cannot make {}", target.display()))?;
    Ok(File::open(parent)?.sync_all()?)
}
