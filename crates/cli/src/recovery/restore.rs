//! `driftwood restore`. It only writes folders, and starts nothing.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use driftwood_edge::cluster::is_endorsed;
use driftwood_protocol::{Charter, EdgeId, Endorsement, LedgerId, Salvage, Tuning, copy_ledger};
use driftwood_store::Store;
use indicatif::{ProgressBar, ProgressIterator};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{
    Site,
    charter::{
        begin_anew, for_data_folders, known_keys, known_restores, restored_charter, seating,
    },
    manifest::Manifest,
    merge,
    scratch::{Scratch, Source, check_is_free, finish_publishing},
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
    /// With --all, also keep all that these stopped edges' data folders have. Give those of the old
    /// machines, and of every edge of the last restore.
    #[arg(long, value_name = "DATA", num_args = 1.., conflicts_with = "edge")]
    merge: Vec<PathBuf>,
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
    /// The data folders that are taken beside the backup.
    #[serde(default)]
    merged: Vec<PathBuf>,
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

    /// Whether the cluster's folder, which has `recorded`, has learned anything since this was decided.
    fn is_outdated_by(&self, recorded: &Charter) -> bool {
        let Charter { layout, roster, keys, secrets, issuers, settings, .. } = recorded.clone();
        let parts = Charter { roster, keys, secrets, issuers, settings, ..layout.into() };
        self.since.restoration < recorded.restoration || self.since.clone().amend(&parts)
    }

    fn save(&self, draft: &Path) -> Result<()> {
        let file = File::create(draft.join(Self::FILE_NAME))?;
        serde_json::to_writer(&file, self)?;
        file.sync_all()?;
        Ok(File::open(draft)?.sync_all()?)
    }
}

pub fn run(Options { backup, edge, all, data, new_keys, merge, site }: &Options) -> Result<()> {
    let (mut folder, manifest) = (site.folder()?, Manifest::load(backup)?);
    ensure!(manifest.cluster == folder.file().id, "this is a backup of another cluster");
    let mut seats = Vec::from_iter(seating(&folder, &manifest).layout.edges().map(|it| it.0));
    if let Some(seat) = *edge {
        ensure!(
            manifest.restoration >= folder.file().charter().restoration,
            "this backup is from before the cluster was last restored. Start edge {seat} on an empty \
             folder, and it copies everything from the others"
        );
        ensure!(seats.contains(&seat), "the cluster has no edge {seat}");
        ensure!(seats.len() > 1, "this is the only edge; use --all");
        seats = vec![seat];
    } else {
        // A ledger that lives on would be told to skip updates that it has.
        let survey = survey::take(&folder.administrator()?, &ProgressBar::hidden())?;
        let is_lost = survey.edges.iter().all(|edge| edge.status.is_none());
        ensure!(is_lost, "some edges still run; stop them all, or restore with --edge");
    }
    let merged = merge::data_folders(&folder, merge)?;
    let target = |&seat: &u16| match data {
        Some(data) if *all => data.join(seat.to_string()),
        data => data.clone().unwrap_or_else(|| folder.data_path(seat)),
    };
    let targets = Vec::from_iter(seats.iter().map(target));
    let (mut earlier, mut unfinished) = (None::<Plan>, Vec::new());
    for (&seat, target) in seats.iter().zip(&targets) {
        let is_of_this_restore = |it: &Plan| {
            (it.backup_ms, it.is_of_all, &it.merged) == (manifest.began_ms, *all, &merged)
                && earlier.as_ref().is_none_or(|earlier| earlier.charter == it.charter)
        };
        finish_publishing(target, Plan::FILE_NAME)?;
        if let Some(plan) = Plan::load(target).filter(is_of_this_restore) {
            ensure!(
                !plan.is_outdated_by(&folder.file().charter()),
                "{} is from an interrupted restore, and the cluster has changed since; move it away first",
                target.display()
            );
            earlier = Some(plan);
            continue;
        }
        check_is_free(target)?;
        unfinished.push((EdgeId(seat), target));
    }
    let scratch = Scratch::at(&targets[0], backup)?;
    let (mut salvage, (mut tables, _folder)) = (Salvage::default(), scratch.empty()?);
    // A snapshot may be of a stolen edge, so its keys count only as far as they are endorsed.
    let (known, ca) = (known_keys(&folder, backup)?, folder.profile(String::new())?.ca);
    let is_good = |it: &Endorsement| is_endorsed(&ca, it.subject.as_bytes(), &it.proof);
    let mut vetted = known.clone();
    let snapshots = manifest.snapshots.iter().map(Source::Backup);
    let sources = Vec::from_iter(snapshots.chain(merged.iter().map(|it| Source::Data(it))));
    for (number, &source) in sources.iter().enumerate() {
        let (mut store, _copy) = scratch.open(source)?;
        let mut read = || {
            salvage.add(&mut store, &mut tables)?;
            if !merged.is_empty() {
                salvage.add_history(number, &mut store)?;
            }
            Charter::load(&mut store)
        };
        let added = read();
        // That is how a store reports a read that failed.
        store.commit()?;
        tables.commit()?;
        let charter = known.vet(&added?.unwrap_or_default(), is_good);
        vetted.amend(&match source {
            Source::Backup(_) => charter,
            Source::Data(data) => merge::parts_to_take(data, charter, &vetted)?,
        });
    }
    let books =
        merge::books(&manifest, &sources, &seating(&folder, &manifest).layout, &mut salvage)?;
    let plan = match earlier {
        Some(plan) => plan,
        None => {
            let mut since = restored_charter(&folder, &manifest, &vetted);
            let has_new_keys = *all && {
                let undone = known_restores(&folder, &manifest, backup, &vetted.restores);
                begin_anew(&mut folder, &mut since, undone, backup, *new_keys)?
            };
            let charter =
                if *all { for_data_folders(&folder, since.clone())? } else { since.clone() };
            Plan {
                backup_ms: manifest.began_ms,
                is_of_all: *all,
                merged: merged.clone(),
                since,
                charter,
                has_new_keys,
            }
        }
    };
    // A plan is saved as JSON, which has neither of these.
    salvage.charter =
        Charter { webhooks: vetted.webhooks, date: vetted.date, ..plan.charter.clone() };
    // In a cluster that lives on, the edge hears later totals before it answers.
    for &source in sources.iter().filter(|it| *all && books.values().any(|book| book.is(it))) {
        let (mut store, _copy) = scratch.open(source)?;
        let mut ledgers = books.iter().filter(|(_, it)| it.is(&source)).map(|(&ledger, _)| ledger);
        let counted =
            ledgers.try_for_each(|ledger| salvage.count(ledger, Tuning::default(), &mut store));
        store.commit()?;
        counted?;
    }
    for (seat, target) in unfinished.into_iter().progress() {
        // Each may be a volume of its own.
        let own = (*target != targets[0]).then(|| Scratch::at(target, backup)).transpose()?;
        let scratch = own.as_ref().unwrap_or(&scratch);
        restore(scratch, (&manifest, &books), seat, &salvage, &mut tables, &plan, target)?;
    }
    if *all {
        folder.record(&plan.since)?;
        folder.found()?;
    }
    targets.iter().try_for_each(|target| fs::remove_file(target.join(Plan::FILE_NAME)))?;
    let renewed = if plan.has_new_keys { "Some keys are new. " } else { "" };
    let files = match all {
        true => format!(
            "\n{renewed}Give each machine cluster.toml, ca.pem and edges/N/ from {}.",
            folder.path().display()
        ),
        false => String::new(),
    };
    let next = match edge {
        Some(_) => {
            "If its mates have lost their disks too, `driftwood status` will say what to do next."
        }
        None if !merged.is_empty() => {
            "It has all that the backup and those folders had. What devices still hold will count once."
        }
        None => {
            "What was folded after the backup is lost. What devices still hold will count once."
        }
    };
    let export = match *all && salvage.charter.versions.vocabulary().has_exports() {
        true => {
            "\nThe export waits until you name its destination: start its exporter, and do as that says."
        }
        false => "",
    };
    let finish = match all {
        true => {
            "\nOnce no old machine has anything to keep, run `driftwood cluster finish-restore`. Until then the edges' disks grow."
        }
        false => "",
    };
    let (count, first) = (counted(targets.len(), "data folder"), targets[0].display());
    let text = format!(
        "Wrote {count}, from {first} on. Start each edge on its own.\n{next}{files}{export}{finish}"
    );
    Answer::of_change(text, json!({ "folders": targets, "backup_ms": manifest.began_ms }))
        .print(site.json)
}

/// The store appears whole, or not at all. A ledger that is newer than the backup starts empty.
fn restore(
    scratch: &Scratch,
    (manifest, books): (&Manifest, &BTreeMap<LedgerId, Source>),
    seat: EdgeId,
    salvage: &Salvage,
    tables: &mut Store,
    plan: &Plan,
    target: &Path,
) -> Result<()> {
    let ledgers = || salvage.charter.layout.ledgers_of(seat);
    let first = ledgers().find_map(|it| manifest.source(it)).or(manifest.snapshots.first());
    let (mut store, draft) = scratch.open(Source::Backup(first.context("the backup is empty")?))?;
    salvage.prepare(tables, &mut store);
    tables.commit()?;
    salvage.add_totals(seat, Tuning::default(), &mut store);
    for (ledger, &book) in ledgers().filter_map(|it| Some((it, books.get(&it)?))) {
        let (mut source, _copy) = scratch.open(book)?;
        copy_ledger(ledger, &mut source, &mut store);
        source.commit()?;
    }
    // In a cluster that lives on, their carriers have handed them over.
    for ledger in ledgers().filter(|_| plan.is_of_all) {
        salvage.add_batches(ledger, &mut store);
    }
    if plan.is_of_all {
        salvage.hold_export(&mut store);
    }
    store.commit()?;
    drop(store);
    plan.save(draft.path())?;
    let published = scratch.publish(draft.path(), Plan::FILE_NAME);
    published.with_context(|| format!("cannot make {}", target.display()))
}
