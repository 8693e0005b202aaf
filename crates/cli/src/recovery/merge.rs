//! `restore --all --merge`: stopped edges' data folders, which are taken beside the backup.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use driftwood_edge::cluster::ClusterFolder;
use driftwood_protocol::{Charter, Layout, LedgerId, Restores, Salvage};
use driftwood_store::{Options as StoreOptions, SNAPSHOT_FILE, Store};

use super::{manifest::Manifest, scratch::Source};

/// Opens the data folder of an edge of the cluster in `folder`. Fails if that edge runs.
pub fn open_stopped(folder: &ClusterFolder, data: &Path, witnesses: &Path) -> Result<Store> {
    ensure!(data.join(SNAPSHOT_FILE).exists(), "{} is not an edge's data folder", data.display());
    let mut store = Store::open(data, StoreOptions { witness_folder: witnesses.into() })?;
    ensure!(
        folder.owns(&mut store),
        "{} is not the data folder of an edge of this cluster",
        data.display()
    );
    Ok(store)
}

/// The full paths of the `given` data folders, in one order however they were named.
pub fn data_folders(folder: &ClusterFolder, given: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let (witnesses, mut paths) = (tempfile::tempdir()?, Vec::new());
    for data in given {
        open_stopped(folder, data, witnesses.path())?;
        paths.push(data.canonicalize()?);
    }
    paths.sort();
    paths.dedup();
    Ok(paths)
}

/// The parts of `own`, the charter in the folder `data`, without which its data would be misread, and
/// those that no restore undoes. Its seats may be of another restore than those `so_far`.
pub fn parts_to_take(data: &Path, own: Charter, so_far: &Charter) -> Result<Charter> {
    ensure!(
        so_far.versions.admits(&own.versions),
        "the SQL files of {} cannot stand beside the backup's; leave it out, and `rescue` it",
        data.display()
    );
    let mut undone = &own.restores.undone | &own.restores.met;
    undone.insert(own.restoration);
    let restores = Restores { undone, ..Restores::default() };
    let (versions, seals) = (own.versions.clone(), own.seals.clone());
    Ok(Charter { versions, seals, date: own.date, restores, ..own.lasting() })
}

/// Where the book of each ledger comes from. `sources` are as they were [numbered](Salvage::add_history).
pub fn books<'a>(
    manifest: &'a Manifest,
    sources: &[Source<'a>],
    layout: &Layout,
    salvage: &mut Salvage,
) -> Result<BTreeMap<LedgerId, Source<'a>>> {
    let backed_up = |ledger| Some((ledger, Source::Backup(manifest.source(ledger)?)));
    let mut books = BTreeMap::from_iter(manifest.layout.ledgers().filter_map(backed_up));
    for ledger in salvage.ledgers_with_history() {
        if !layout.ledgers().any(|it| it == ledger) {
            bail!("some data folder has ledger {ledger}, which the cluster lacks; grow it first");
        }
        let number = salvage.choose_book(ledger).with_context(|| {
            format!(
                "two disks have folded different updates of ledger {ledger}, and no disk has logged \
                 those, so they cannot be merged. Give the data folder of every restored edge. Their \
                 logs are gone after `cluster finish-restore`. Nothing was written"
            )
        })?;
        books.insert(ledger, sources[number]);
    }
    Ok(books)
}
