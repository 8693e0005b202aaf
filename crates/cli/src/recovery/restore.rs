//! `driftwood restore`. It only writes folders, and starts nothing.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use driftwood_edge::cluster::{ClusterFolder, Rotation, is_endorsed};
use driftwood_lattice::Lattice;
use driftwood_protocol::{Charter, EdgeId, Endorsement, Salvage, copy_ledger};
use driftwood_store::{Options as StoreOptions, Store};
use indicatif::{ProgressBar, ProgressIterator};
use serde::{Deserialize, Serialize};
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
    /// With --all, make new keys in place of those that the cluster's folder is too old to have.
    #[arg(long, conflicts_with = "edge")]
    new_keys: bool,
    #[command(flatten)]
    site: Site,
}

/// What a restore has decided, which every folder must share. It lies in each finished folder until
/// the last is finished, so that an interrupted restore can go on.
#[derive(Serialize, Deserialize)]
struct Plan {
    /// The manifest's `began_ms`.
    backup_ms: u64,
    is_of_all: bool,
    /// What goes into `cluster.toml`.
    since: Charter,
    /// What goes into the data folders.
    charter: Charter,
    has_new_keys: bool,
}

impl Plan {
    const FILE_NAME: &str = "unfinished-restore.json";

    fn load(target: &Path) -> Option<Self> {
        serde_json::from_slice(&fs::read(target.join(Self::FILE_NAME)).ok()?).ok()
    }

    fn save(&self, draft: &Path) -> Result<()> {
        let file = File::create(draft.join(Self::FILE_NAME))?;
        serde_json::to_writer(&file, self)?;
        file.sync_all()?;
        Ok(File::open(draft)?.sync_all()?)
    }
}

pub fn run(Options { backup, edge, all, data, new_keys, site }: &Options) -> Result<()> {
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
    let (mut earlier, mut unfinished) = (None::<Plan>, Vec::new());
    for (&seat, target) in seats.iter().zip(&targets) {
        let is_of_this_restore = |it: &Plan| {
            (it.backup_ms, it.is_of_all) == (manifest.began_ms, *all)
                && earlier.as_ref().is_none_or(|earlier| earlier.charter == it.charter)
        };
        if let Some(plan) = Plan::load(target).filter(is_of_this_restore) {
            earlier = Some(plan);
            continue;
        }
        let is_free = fs::read_dir(target).map_or(true, |mut files| files.next().is_none());
        ensure!(is_free, "{} is not empty; move it away first", target.display());
        unfinished.push((EdgeId(seat), target));
    }
    let scratch = Scratch::beside(&targets[0], backup)?;
    let (mut salvage, (mut tables, _folder)) = (Salvage::default(), scratch.empty()?);
    // A snapshot may be of a stolen edge, so its keys count only as far as they are endorsed.
    let (known, ca) = (known_keys(&folder, backup)?, folder.profile(String::new())?.ca);
    let is_good = |it: &Endorsement| is_endorsed(&ca, it.subject.as_bytes(), &it.proof);
    let mut vetted = known.clone();
    for snapshot in &manifest.snapshots {
        let (mut store, _copy) = scratch.open(snapshot)?;
        let added = salvage.add(&mut store, &mut tables).and_then(|()| Charter::load(&mut store));
        // That is how a store reports a read that failed.
        store.commit()?;
        tables.commit()?;
        vetted.merge(&known.vet(&added?.unwrap_or_default(), is_good));
    }
    let plan = match earlier {
        Some(plan) => plan,
        None => {
            let mut charter = vetted.joined(&since);
            let has_new_keys = *all && renew_keys(&mut folder, &mut charter, *new_keys)?;
            Plan { backup_ms: manifest.began_ms, is_of_all: *all, since, charter, has_new_keys }
        }
    };
    // A plan is saved as JSON, which has no webhooks.
    salvage.charter = Charter { webhooks: vetted.webhooks, ..plan.charter.clone() };
    for (seat, target) in unfinished.into_iter().progress() {
        restore(&scratch, &manifest, seat, &salvage, &mut tables, &plan, target)?;
    }
    if *all {
        folder.record(&plan.since)?;
        folder.found()?;
    }
    targets.iter().try_for_each(|target| fs::remove_file(target.join(Plan::FILE_NAME)))?;
    let renewed = match plan.has_new_keys {
        true => format!(
            "\nSome keys are new. Give each machine cluster.toml, ca.pem and edges/N/ from {}.",
            folder.path().display()
        ),
        false => String::new(),
    };
    let next = match edge {
        Some(_) => {
            "If its mates have lost their disks too, `driftwood status` will say what to do next."
        }
        None => {
            "What was folded after the backup is lost. What devices still hold will count once."
        }
    };
    let (count, first) = (counted(targets.len(), "data folder"), targets[0].display());
    let text =
        format!("Wrote {count}, from {first} on. Start each edge on its own.\n{next}{renewed}");
    Answer::of_change(text, json!({ "folders": targets, "backup_ms": manifest.began_ms }))
        .print(site.json)
}

/// The keys that the folder has, and those that it had when the backup was taken. This folder may be
/// too old to check those. Without that copy of `cluster.toml`, only the snapshots can say.
fn known_keys(folder: &ClusterFolder, backup: &Path) -> Result<Charter> {
    if !ClusterFolder::exists(backup) {
        return Ok(Charter::default());
    }
    let then = ClusterFolder::open(backup)?.file().charter();
    let Charter { keys, secrets, issuers, settings, endorsements, .. } =
        then.joined(&folder.file().charter());
    Ok(Charter { keys, secrets, issuers, settings, endorsements, ..Charter::default() })
}

/// Has the folder's keys fit `charter`, or no edge could link or be commanded. Says whether it made
/// any. The folder's own may have been dropped because they leaked, so they never come back.
fn renew_keys(
    folder: &mut ClusterFolder,
    charter: &mut Charter,
    may_replace: bool,
) -> Result<bool> {
    let mut lacking = vec![
        (Rotation::TokenKey, "token key"),
        (Rotation::SealKey, "seal key"),
        (Rotation::Authority, "CA"),
    ];
    lacking.retain(|&(rotation, _)| !folder.has_present_key(rotation, charter));
    ensure!(
        lacking.is_empty() || may_replace,
        "the cluster's folder is from before a rotation, and lacks the backup's {}. Use a later copy \
         of it. If there is none, add --new-keys: then give every machine its new files, whatever \
         mints tokens a new token.key, and clients a new ca.pem",
        Vec::from_iter(lacking.iter().map(|&(_, name)| name)).join(" and ")
    );
    // Neither the restore nor a new key goes into cluster.toml here: the old cluster may yet live on.
    folder.record(&Charter { restoration: 0, ..charter.clone() })?;
    let mut has_new_authority = false;
    for &(rotation, _) in &lacking {
        let key = folder.begin_rotation(rotation)?;
        match rotation {
            Rotation::TokenKey => {
                charter.keys.add_token_key(&key.name);
                folder.switch_token_key(&key)?;
            }
            Rotation::SealKey => {
                charter.secrets.add_seal_key(&key.name);
                charter.secrets.seal_with(&key.name);
                folder.keep_seal_keys(&key.secret, &charter.secrets)?;
            }
            Rotation::Authority => {
                charter.secrets.set_authority(&key.name);
                folder.switch_authority(&key)?;
                has_new_authority = true;
            }
        }
        folder.end_rotation(rotation)?;
    }
    let seats = charter.layout.edges().map(|edge| edge.0);
    let seats = Vec::from_iter(seats.filter(|&seat| has_new_authority || !folder.may_link(seat)));
    seats.iter().try_for_each(|&seat| folder.renew(seat).map(drop))?;
    if has_new_authority {
        folder.trust_authority()?;
    }
    if !lacking.is_empty() {
        let endorsement = folder.endorse_charter(charter)?;
        charter.endorsements.merge(&endorsement.into());
    }
    Ok(!lacking.is_empty() || !seats.is_empty())
}

/// Where copies of a backup's snapshots are opened: beside the data folders, so that one can be renamed.
struct Scratch<'a> {
    backup: &'a Path,
    parent: PathBuf,
    /// Named after the first data folder, so that the next run finds what a killed one has left.
    copies: TempDir,
    witnesses: TempDir,
}

impl<'a> Scratch<'a> {
    fn beside(target: &Path, backup: &'a Path) -> Result<Self> {
        let target = std::path::absolute(target)?;
        let parent = target.parent().context("the data folder cannot be the root")?.to_owned();
        fs::create_dir_all(&parent)?;
        let name = target.with_added_extension("restoring");
        _ = fs::remove_dir_all(&name);
        let name = name.file_name().context("the data folder has no name")?;
        let copies = tempfile::Builder::new().prefix(name).rand_bytes(0).tempdir_in(&parent)?;
        Ok(Self { backup, parent, copies, witnesses: tempfile::tempdir()? })
    }

    fn open(&self, snapshot: &Snapshot) -> Result<(Store, TempDir)> {
        let copy = tempfile::tempdir_in(&self.copies)?;
        snapshot.copy(self.backup, copy.path())?;
        self.store_in(copy)
    }

    fn empty(&self) -> Result<(Store, TempDir)> {
        self.store_in(tempfile::tempdir_in(&self.copies)?)
    }

    fn store_in(&self, folder: TempDir) -> Result<(Store, TempDir)> {
        let options = StoreOptions { witness_folder: self.witnesses.path().into() };
        Ok((Store::open(folder.path(), options)?, folder))
    }
}

/// The folder appears whole, or not at all. A ledger that is newer than the backup starts empty.
fn restore(
    scratch: &Scratch,
    manifest: &Manifest,
    seat: EdgeId,
    salvage: &Salvage,
    tables: &mut Store,
    plan: &Plan,
    target: &Path,
) -> Result<()> {
    let source = |ledger: u16| manifest.snapshots.iter().find(|it| it.ledgers.contains(&ledger));
    let ledgers = salvage.charter.layout.ledgers_of(seat);
    let sources = Vec::from_iter(ledgers.filter_map(|it| Some((it, source(it.0)?))));
    let first = sources.first().map(|&(_, snapshot)| snapshot).or(manifest.snapshots.first());
    let (mut store, draft) = scratch.open(first.context("the backup is empty")?)?;
    salvage.prepare(tables, &mut store);
    tables.commit()?;
    for (ledger, snapshot) in sources {
        let (mut source, _copy) = scratch.open(snapshot)?;
        copy_ledger(ledger, &mut source, &mut store);
        source.commit()?;
    }
    // In a cluster that lives on, their carriers have handed them over.
    for ledger in salvage.charter.layout.ledgers_of(seat).filter(|_| plan.is_of_all) {
        salvage.add_batches(ledger, &mut store);
    }
    store.commit()?;
    drop(store);
    plan.save(draft.path())?;
    fs::rename(draft.path(), target)
        .with_context(|| format!("cannot make {}", target.display()))?;
    Ok(File::open(&scratch.parent)?.sync_all()?)
}
