//! `driftwood restore`. It only writes folders, and starts nothing.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use driftwood_lattice::Lattice;
use driftwood_protocol::{Charter, EdgeId, copy_ledger, prepare_restored};
use driftwood_store::{Options as StoreOptions, Store};
use indicatif::{ProgressBar, ProgressIterator};
use serde_json::json;
use tempfile::TempDir;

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
    let (mut folder, manifest) = (site.folder()?, Manifest::load(backup)?);
    ensure!(manifest.cluster == folder.file().id, "this is a backup of another cluster");
    let mut since = folder.file().charter().joined(&manifest.layout.clone().into());
    let mut seats = Vec::from_iter(since.layout.edges().map(|it| it.0));
    if let Some(seat) = *edge {
        ensure!(seats.contains(&seat), "the cluster has no edge {seat}");
        ensure!(seats.len() > 1, "this is the only edge; use --all");
        seats = vec![seat];
        // A backup from before the last restore must stay known for one.
        since.restoration = 0;
    } else {
        // A ledger that lives on would be told to skip updates that it has.
        let survey = survey::take(&folder.administrator()?, &ProgressBar::hidden())?;
        let is_lost = survey.edges.iter().all(|edge| edge.status.is_none());
        ensure!(is_lost, "some edges still run; stop them all, or restore with --edge");
        since.restoration = now_ms().max(manifest.restoration.max(since.restoration) + 1);
    }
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
        restore(backup, &manifest, EdgeId(seat), &since, target)?;
    }
    if *all {
        folder.record(&since)?;
        folder.found()?;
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

/// The folder appears whole, or not at all. A ledger that is newer than the backup starts empty.
fn restore(
    backup: &Path,
    manifest: &Manifest,
    seat: EdgeId,
    since: &Charter,
    target: &Path,
) -> Result<()> {
    let target = std::path::absolute(target)?;
    let parent = target.parent().context("the data folder cannot be the root")?;
    fs::create_dir_all(parent)?;
    let witnesses = tempfile::tempdir()?;
    let open = |snapshot: &Snapshot| -> Result<(Store, TempDir)> {
        let copy = tempfile::tempdir_in(parent)?;
        snapshot.copy(backup, copy.path())?;
        let options = StoreOptions { witness_folder: witnesses.path().into() };
        Ok((Store::open(copy.path(), options)?, copy))
    };
    let source = |ledger: u16| manifest.snapshots.iter().find(|it| it.ledgers.contains(&ledger));
    let sources =
        Vec::from_iter(since.layout.ledgers_of(seat).filter_map(|it| Some((it, source(it.0)?))));
    let first = sources.first().map(|&(_, snapshot)| snapshot).or(manifest.snapshots.first());
    let (mut store, draft) = open(first.context("the backup is empty")?)?;
    prepare_restored(&mut store, since)?;
    for (ledger, snapshot) in sources {
        let (mut source, _copy) = open(snapshot)?;
        copy_ledger(ledger, &mut source, &mut store);
        // That is how a store reports a read that failed.
        source.commit()?;
    }
    store.commit()?;
    drop(store);
    fs::rename(draft.path(), &target)
        .with_context(|| format!("cannot make {}", target.display()))?;
    Ok(File::open(parent)?.sync_all()?)
}
