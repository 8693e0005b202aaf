//! `driftwood backup`: a snapshot of one whole keeper of each ledger, and of any edge that has writes
//! which those lack. Each has the tables too.

use std::{
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::{Context, Result, bail, ensure};
use driftwood_client::{
    Client, Error, Profile,
    api::{ClusterStatus, LedgerStatus},
};
use driftwood_edge::cluster::{ClusterFolder, is_endorsed};
use driftwood_protocol::{Charter, EdgeId, Layout, LedgerId};
use driftwood_store::{SNAPSHOT_FILE, verify_snapshot};
use indicatif::{DecimalBytes, ProgressBar, ProgressStyle};
use rayon::{ThreadPoolBuilder, prelude::*};
use serde_json::json;

use super::{
    Site,
    holders::{Missing, Sources},
    manifest::{Manifest, Receipt, Snapshot, now_ms},
    wholeness::{check_no_ledger_is_short, has_whole_writes, may_have_mixed_writes},
};
use crate::{
    answer::Answer,
    cluster::change::{self, Change},
    operator::status::survey::{self, Surveyed},
    text::counted,
};

const EDGES_AT_ONCE: usize = 8;
/// Marks a folder as one that this command began, and is locked while the command writes there.
const LOCK_FILE: &str = "backup.lock";

#[derive(clap::Args)]
pub struct Options {
    /// A new or empty folder, or one in which a backup was interrupted.
    #[arg(value_name = "DIR")]
    backup: PathBuf,
    /// Keep the snapshots that an interrupted backup has finished there. The backup is then as old as they are.
    #[arg(long)]
    resume: bool,
    /// Take it though it may lack counts: from keepers that reach no mate, of a short ledger, or amid too many edits.
    #[arg(long)]
    anyway: bool,
    #[command(flatten)]
    site: Site,
}

pub fn run(Options { backup, resume, anyway, site }: &Options) -> Result<()> {
    let (mut folder, began_ms, began) = (site.folder()?, now_ms(), Instant::now());
    let updated_folder =
        || Change::open(&change::Options::of(site.cluster.clone())).map(|it| it.folder);
    let is_refused = |folder: &ClusterFolder| -> Result<bool> {
        let answer = Client::starting_at(&folder.administrator()?, 0)?.status();
        match answer {
            Err(Error::Refused { .. }) if folder.spare_token_key().is_some() => Ok(true),
            answer => Ok(answer.map(|_| false)?),
        }
    };
    if is_refused(&folder)? {
        folder = updated_folder()?;
    }
    let surveyed = survey::look(&folder.administrator()?, &ProgressBar::hidden())?;
    let Surveyed { cluster: survey, charter, profile, informant } = &surveyed;
    let informant = informant.context("no edge answers; see `driftwood status`, and try again")?;
    ensure!(
        charter.layout.ledgers().all(|ledger| survey.ledgers.contains_key(&ledger.0)),
        "the edges have not said how every ledger stands; see `driftwood status`, and try again"
    );
    let mut sources = choose_sources(survey, &charter.layout, *anyway)?;
    if !anyway {
        check_no_ledger_is_short(profile, survey)?;
    }
    let _lock = claim(backup).with_context(|| format!("cannot back up to {}", backup.display()))?;
    let (cluster, era) = (folder.file().id, charter.era());
    let mut missing = Missing::find(&surveyed, &sources, *anyway)?;
    // What holders must make up for is known only to the run that has found it.
    let can_resume = missing.holders.is_empty();
    let mut kept =
        sift(backup, |it| *resume && can_resume && (it.cluster, it.era) == (cluster, era))?;
    leave_out_kept(&mut sources, &mut kept, backup)?;
    let (chosen_holders, other_holders): (Vec<u16>, Vec<u16>) =
        missing.holders.iter().partition(|edge| sources.contains_key(edge));

    let style = ProgressStyle::with_template("{bar:40} {pos} of {len} snapshots, {eta} left")?;
    let progress = ProgressBar::new((other_holders.len() + sources.len()) as u64).with_style(style);
    let take = |edge, ledgers| {
        let snapshot = take(profile, backup, edge, ledgers, charter, began);
        progress.inc(1);
        let receipt = Receipt { cluster, era, began_ms, snapshot: snapshot? };
        if can_resume {
            receipt.save(&Snapshot::folder(backup, edge))?;
        }
        anyhow::Ok(receipt)
    };
    let take_holder = |&edge: &u16| {
        match take(edge, Vec::new()) {
        Err(_) if *anyway => fs::remove_dir_all(Snapshot::folder(backup, edge)).err().map(|it| Err(it.into())),
        taken => Some(taken.with_context(|| {
            format!("no snapshot of edge {edge}, which has writes that the keepers lack; try again, or use --anyway")
        })),
    }
    };
    let take_source = |(edge, ledgers)| {
        take(edge, ledgers)
            .with_context(|| format!("no snapshot of edge {edge}; try again, with --resume"))
    };
    let threads = ThreadPoolBuilder::new().num_threads(EDGES_AT_ONCE).build()?;
    // A holder lets a batch go once its keepers have it, so the keepers are copied last.
    let taken = threads.install(|| {
        let mut taken: Vec<_> =
            other_holders.par_iter().filter_map(take_holder).collect::<Result<_>>()?;
        missing.strike_what_is_still_held(&other_holders)?;
        missing.strike_what_has_reached(&sources)?;
        taken.extend(sources.into_par_iter().map(take_source).collect::<Result<Vec<_>>>()?);
        missing.strike_what_is_still_held(&chosen_holders).map(|()| taken)
    });
    progress.finish_and_clear();
    let taken = taken?;
    if !anyway && !missing.is_empty() {
        sift(backup, |_| false)?;
        bail!(
            "some writes moved between edges while those were copied, and may be in no snapshot; try again"
        );
    }
    let began_ms = kept.iter().map(|it| it.began_ms).fold(began_ms, u64::min);
    let is_resumed = !kept.is_empty();
    let snapshots = Vec::from_iter(kept.into_iter().chain(taken).map(|it| it.snapshot));
    let last_era = Client::starting_at(profile, informant)?.charter()?.era();
    ensure!(last_era == era, "the cluster changed meanwhile; try again");
    if !anyway
        && snapshots.len() > 1
        && (is_resumed
            || may_have_mixed_writes(survey, &survey::take(profile, &ProgressBar::hidden())?))
        && !has_whole_writes(backup, &snapshots)?
    {
        sift(backup, |_| false)?;
        bail!(
            "the tables changed so much between the snapshots that a write might be restored without \
             its adds, so they were discarded. Take new ones when fewer rows are written, or with --anyway"
        );
    }

    if charter.restoration < folder.file().charter().restoration {
        // That takes a restore on which no edge runs out of the folder, or says why it cannot.
        folder = updated_folder()?;
    }
    folder.record(
        &folder
            .file()
            .charter()
            .vet(charter, |it| is_endorsed(&profile.ca, it.subject.as_bytes(), &it.proof)),
    )?;
    fs::copy(folder.path().join("cluster.toml"), backup.join("cluster.toml"))?;
    File::open(backup.join("cluster.toml"))?.sync_all()?;
    let text = format!(
        "{} has {} in {}: {}, in {:.1?}. It has none of the cluster's keys.",
        backup.display(),
        counted(charter.layout.ledgers().len(), "ledger"),
        counted(snapshots.len(), "snapshot"),
        DecimalBytes(snapshots.iter().map(|it| it.bytes).sum()),
        began.elapsed(),
    );
    let restoration = charter.restoration;
    let manifest =
        Manifest { cluster, began_ms, restoration, layout: charter.layout.clone(), snapshots };
    manifest.save(backup)?;
    Answer::of_change(text, json!(manifest)).print(site.json)
}

/// Makes and locks the folder.
fn claim(backup: &Path) -> Result<File> {
    match fs::create_dir(backup) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
        made => made?,
    }
    let check_is_unfinished = || {
        ensure!(!Manifest::exists(backup)?, "it holds a finished backup; name another folder");
        Ok(())
    };
    check_is_unfinished()?;
    let path = backup.join(LOCK_FILE);
    ensure!(
        fs::read_dir(backup)?.next().is_none() || path.exists(),
        "it holds other files; name another folder"
    );
    let lock = File::options().append(true).create(true).open(path)?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another backup is being written there"),
        locked => locked?,
    }
    File::open(backup)?.sync_all()?;
    // The run that had the lock may have finished just now.
    check_is_unfinished()?;
    Ok(lock)
}

/// Of the snapshots that an interrupted run has left, keeps the whole ones that are `wanted`.
fn sift(backup: &Path, wanted: impl Fn(&Receipt) -> bool) -> Result<Vec<Receipt>> {
    let mut kept = Vec::new();
    for entry in fs::read_dir(backup)? {
        let path = entry?.path();
        if Snapshot::is_folder(&path) {
            let is_in_place = |it: &Receipt| Snapshot::folder(backup, it.snapshot.edge) == path;
            match Receipt::load(&path).filter(|it| wanted(it) && is_in_place(it)) {
                Some(receipt) => kept.push(receipt),
                None => fs::remove_dir_all(path)?,
            }
        }
    }
    Ok(kept)
}

/// Leaves in `sources` only the ledgers that no `kept` snapshot is the backup of. If the edge of a kept
/// one is needed for another ledger, it is copied afresh, with the ledgers that it has been chosen for.
fn leave_out_kept(sources: &mut Sources, kept: &mut Vec<Receipt>, backup: &Path) -> Result<()> {
    loop {
        let mut rest = sources.clone();
        rest.retain(|_, ledgers| {
            ledgers.retain(|ledger| !kept.iter().any(|it| it.snapshot.ledgers.contains(ledger)));
            !ledgers.is_empty()
        });
        let Some(place) = kept.iter().position(|it| rest.contains_key(&it.snapshot.edge)) else {
            *sources = rest;
            return Ok(());
        };
        fs::remove_dir_all(Snapshot::folder(backup, kept.remove(place).snapshot.edge))?;
    }
}

fn choose_sources(survey: &ClusterStatus, layout: &Layout, anyway: bool) -> Result<Sources> {
    let well = survey.edges.iter().filter(|edge| edge.trouble.is_none());
    let books = well
        .flat_map(|edge| &edge.status)
        .flat_map(|it| it.ledgers.iter().map(|book| (it.edge, book)));
    let books = Vec::from_iter(books);
    let mut sources = Sources::new();
    for (&id, ledger) in &survey.ledgers {
        let established = Vec::from_iter(layout.established(LedgerId(id)));
        // A keeper to which a ledger is moving may have none of it until it has covered its mates.
        // A new ledger has only such keepers.
        let has_arrived = |edge: u16, book: &LedgerStatus| {
            established.contains(&EdgeId(edge)) || established.is_empty() || book.awaited.is_empty()
        };
        // A keeper that is cut off cannot know that its mates have folded without it.
        let whole = books.iter().filter(|(edge, book)| {
            book.ledger == id
                && ledger.keepers.contains(edge)
                && has_arrived(*edge, book)
                && (book.folding && !book.copying_export || anyway)
                && !ledger.behind.contains(edge)
        });
        let best = whole.max_by_key(|(edge, book)| {
            let has_counted = (book.writers > 0, book.uncounted == 0);
            (book.folding, !book.copying_export, has_counted, sources.contains_key(edge))
        });
        let (edge, _) = best.with_context(|| {
            format!("no keeper is known to have all of ledger {id}; see `driftwood status`, or use --anyway")
        })?;
        sources.entry(*edge).or_default().push(id);
    }
    Ok(sources)
}

fn take(
    profile: &Profile,
    backup: &Path,
    edge: u16,
    ledgers: Vec<u16>,
    charter: &Charter,
    began: Instant,
) -> Result<Snapshot> {
    let (mut client, folder) =
        (Client::only_at(profile, edge.into())?, Snapshot::folder(backup, edge));
    fs::create_dir(&folder)?;
    client.copy_snapshot(&mut File::create_new(folder.join(SNAPSHOT_FILE))?)?;
    // An edge that has started since it was chosen may have done so on another disk.
    let chosen_s = began.elapsed().as_secs();
    ensure!(client.status()?.uptime_s >= chosen_s, "it has just started again");
    // Under a later layout it may have given up a ledger, before the edge that we began at has heard.
    let own = client.charter()?;
    ensure!(own.layout <= charter.layout, "the cluster changed meanwhile");
    ensure!(
        own.restoration == charter.restoration,
        "it is of another restore than the others; stop it"
    );
    verify_snapshot(&folder)?;
    Snapshot::of(&folder, edge, ledgers)
}
