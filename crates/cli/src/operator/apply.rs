//! `driftwood apply`: gives a running cluster a new SQL file.
//!
//! It checks the file against the versions that the edges have, hands one edge the result, and
//! watches it spread. It may be interrupted and run again at any point.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use driftwood::App;
use driftwood_client::{
    Client, Error, Profile,
    api::{AmendQuery, EdgeReport, EdgeStatus, ErrorCode},
};
use driftwood_edge::cluster::ClusterFolder;
use driftwood_lattice::Lattice;
use driftwood_protocol::{Charter, Proposal, Version, VersionId, Versions};
use indicatif::{ProgressBar, ProgressStyle};
use rayon::prelude::*;
use serde_json::json;

use super::{connection::Access, status::survey};
use crate::{
    answer::Answer,
    check,
    text::{counted, seconds},
};

const PAUSE: Duration = Duration::from_millis(100);
/// For a file that a cluster is started with to reach all its edges.
const START_WAIT: Duration = Duration::from_secs(120);
/// By how much `--undo` may raise the number of the version. A slip must not use up the numbers.
const UNDONE_MAX: u32 = 100;

#[derive(clap::Args)]
pub struct Options {
    /// The new SQL file: the whole application, as it should be.
    #[arg(value_name = "APP.sql")]
    app: PathBuf,
    /// Print the plan, make the checks, and change nothing.
    #[arg(long)]
    dry_run: bool,
    /// Apply it even if one of its joins is too large for the present data.
    #[arg(long)]
    force: bool,
    /// How long to wait for every edge that answers to have it.
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    wait: Duration,
    /// Follow this rival, as `status` names it, and not the version in force.
    #[arg(long, value_name = "VERSION")]
    after: Option<String>,
    /// Take back this version, as its `apply` named it, though only silent edges may have it.
    #[arg(long, value_name = "VERSION", value_parser = version_number)]
    undo: Option<u32>,
    #[command(flatten)]
    access: Access,
}

/// Which edges have a version.
struct Spread {
    having: Vec<u16>,
    lacking: Vec<u16>,
    silent: Vec<u16>,
}

pub fn run(options: &Options) -> Result<()> {
    let (app, profile) = (Arc::new(check::load(&options.app)?), options.access.administrator()?);
    let Gathered { versions, seat, reach, answering } = gather(&profile)?;
    let base = base(&versions, options.after.as_deref())?;
    let proposal = versions.propose(app.clone(), &base);
    let mut proposal =
        proposal.map_err(|reason| reason.in_file(options.app.display().to_string()))?;
    let is_new = proposal.versions != versions;
    if let Some(undone) = options.undo {
        ensure!(
            undone.saturating_sub(proposal.version.number) < UNDONE_MAX,
            "the cluster is at version {}, so no edge has a version {undone} to undo",
            base.id()
        );
        proposal.outrank(undone);
    }
    let Proposal { version, changes, rivals, .. } = &proposal;
    let mut json = json!({
        "from": base.id().to_string(),
        "version": version.to_string(),
        "changes": check::changes_json(changes),
        "rivals": Vec::from_iter(rivals.iter().map(|(id, _)| id.to_string())),
        "warnings": check::warnings(&app, changes),
        "applied": !options.dry_run,
    });
    let plan = [vec![describe(&proposal, base.id(), is_new)], check::warnings(&app, changes)];
    let plan = plan.concat().join("\n\n");
    if is_new {
        check_all_can_read(&reach, &answering, &proposal)?;
    }
    let query = AmendQuery { force: options.force, dry_run: options.dry_run };
    if options.dry_run {
        match hand_over(&reach, seat, &proposal, query) {
            // An operator may see the plan, but only an administrator may have an edge try it.
            Err(Error::Refused { code: ErrorCode::Forbidden, .. }) => {
                eprintln!(
                    "The sizes of joins were not checked: that needs the role `administrator`."
                );
            }
            tried => tried?,
        }
        return Answer::new(format!("{plan}\n\nNothing was applied."), json)
            .print(options.access.json);
    }
    if !options.access.json {
        Answer::new(format!("{plan}\n"), json!(null)).print(false)?;
    }

    hand_over(&reach, seat, &proposal, query)?;
    let Spread { having, lacking, silent } = watch(&profile, *version, options.wait)?;
    if let Some(folder) = options.access.folder() {
        // Only a note for `driftwood token`, which asks an edge about a role that is not in it.
        _ = folder.note_in_force(&app);
    }
    let mut text = format!("Version {version} is in force at {}.", counted(having.len(), "edge"));
    if !silent.is_empty() {
        text += &format!(
            " Those that are down take it when they are back, unless they have a later file: {silent:?}."
        );
    }
    let is_spread = lacking.is_empty() && (having.len() > 1 || silent.is_empty());
    if !is_new && options.undo.is_none() && !silent.is_empty() {
        text += " This has undone no such file: to do that, add `--undo` and its version.";
    } else if is_new && !is_spread {
        text += &format!(" To take it back, apply the earlier file with `--undo {version}`.");
    }
    (json["edges"], json["lacking"], json["silent"]) =
        (json!(having), json!(lacking), json!(silent));
    let mut answer = Answer::of_change(text, json);
    answer.shortfall = (!is_spread).then_some(
        "it is saved, but has not spread; see `driftwood status`, and apply it again to watch",
    );
    answer.conclude(options.access.json)
}

/// The version that a cluster runs, once it has been started with a SQL file.
pub struct Started {
    pub version: Version,
    /// What applying the file did, if it was an edit.
    pub plan: Option<String>,
}

/// Applies the file that the cluster in `folder` has just been started with, if it is an edit.
pub fn at_start(folder: &ClusterFolder, app: &Arc<App>, file: &Path) -> Result<Started> {
    let profile =
        folder.administrator().or_else(|_| Profile::load(&folder.operator_profile_path()))?;
    let Gathered { versions, seat, reach, .. } = gather(&profile)?;
    let base = base(&versions, None)?;
    if !folder.is_edit(app, &versions) {
        return Ok(Started { version: base, plan: None });
    }
    let refused = |reason: String| {
        anyhow!(
            "{} cannot follow version {}, which the cluster's data is under: {reason}.\n\
             Mend the file, undo the edit, or start afresh with another --cluster",
            file.display(),
            base.id(),
        )
    };
    let proposal = versions.propose(app.clone(), &base);
    let proposal = proposal.map_err(|why| refused(format!("{}; {}", why.message, why.help)))?;
    hand_over(&reach, seat, &proposal, AmendQuery::default())
        .map_err(|error| refused(error.to_string()))?;
    let Spread { lacking, .. } = watch(&profile, proposal.version, START_WAIT)?;
    ensure!(lacking.is_empty(), "the edited file has not reached the edges {lacking:?}; try again");
    let version = Version { number: proposal.version.number, app: app.clone() };
    Ok(Started { version, plan: Some(describe(&proposal, base.id(), true)) })
}

/// An edge of an earlier release may be unable to compile the file, and would then be cut off. A new table
/// cannot be taken back, so each edge is asked first.
fn check_all_can_read(profile: &Profile, seats: &[usize], proposal: &Proposal) -> Result<()> {
    let charter = Charter { versions: proposal.versions.clone(), ..Charter::default() };
    let refusal = |&seat: &usize| {
        let trial = AmendQuery { force: true, dry_run: true };
        let tried =
            Client::only_at(profile, seat).and_then(|mut it| it.amend_with(&charter, trial));
        let error = tried.err()?;
        matches!(error, Error::Refused { code: ErrorCode::Invalid, .. }).then_some((seat, error))
    };
    let Some((seat, error)) = seats.par_iter().find_map_first(refusal) else { return Ok(()) };
    bail!(
        "edge {seat} cannot read this file, so nothing was applied; upgrade every edge first: {error}"
    )
}

fn hand_over(
    profile: &Profile,
    seat: usize,
    proposal: &Proposal,
    query: AmendQuery,
) -> Result<(), Error> {
    let charter = Charter { versions: proposal.versions.clone(), ..Charter::default() };
    let mut client = Client::starting_at(profile, seat)?;
    client.amend_with(&charter, query)?;
    if !query.dry_run
        && charter.versions.uses_days()
        && let Some(today) = driftwood_flow::Date::in_utc(std::time::SystemTime::now())
    {
        // The edges may have nothing else to hold their clocks against. If this fails, `status` asks for it.
        _ = client.confirm_date(today.to_string());
    }
    Ok(())
}

/// The versions that the answering edges have.
struct Gathered {
    versions: Versions,
    /// An edge that answers, and a profile that has it.
    seat: usize,
    reach: Profile,
    /// All that answer.
    answering: Vec<usize>,
}

/// Edges that say the same have the same.
fn gather(given: &Profile) -> Result<Gathered> {
    let surveyed = survey::look(given, &ProgressBar::hidden())?;
    let (edges, profile) = (surveyed.cluster.edges.into_iter(), &surveyed.profile);
    let mut answering = Vec::from_iter(edges.filter_map(|it| Some((it.edge.into(), it.status?))));
    let all = Vec::from_iter(answering.iter().map(|&(seat, _)| seat));
    // One that is catching up may know only the file that it was started with.
    if answering.iter().any(|(_, status)| status.caught_up) {
        answering.retain(|(_, status)| status.caught_up);
    }
    let unlike = answering.iter().rev().map(|(seat, it)| ((&it.application, &it.rivals), *seat));
    let seats = Vec::from_iter(BTreeMap::from_iter(unlike).into_values().rev());
    let first = *seats.first().context("no edge answers; see `driftwood status`")?;
    let mut versions = Client::only_at(profile, first)?.charter()?.versions;
    for &seat in &seats[1..] {
        let more = Client::only_at(profile, seat)?.charter()?.versions;
        if let Some([one, another]) = versions.clash_with(&more) {
            bail!(
                "edges {first} and {seat} stay apart, because `{one}` and `{another}` have by rare \
                 chance the same id; export what one side has, and replace its edges"
            );
        }
        ensure!(versions.admits(&more), "edges {first} and {seat} run unrelated SQL files");
        versions.merge(&more);
    }
    Ok(Gathered { versions, seat: first, reach: surveyed.profile, answering: all })
}

/// The number in a version's name, such as `2-9f04c1aa`.
fn version_number(name: &str) -> Result<u32, &'static str> {
    let (number, digest) = name.split_once('-').unwrap_or((name, ""));
    let is_name = digest.len() == 8 && u32::from_str_radix(digest, 16).is_ok();
    number.parse().ok().filter(|_| is_name).ok_or("give a version's name, such as 2-9f04c1aa")
}

/// An edge that a profile leaves out may be beyond its user's reach, so its silence says nothing.
fn is_listed(profile: &Profile, edge: &EdgeReport) -> bool {
    profile.edges.get(usize::from(edge.edge)).is_some_and(|url| !url.is_empty())
}

fn base(versions: &Versions, after: Option<&str>) -> Result<Version> {
    let Some(name) = after else { return versions.current().context("the cluster has no version") };
    let names = Vec::from_iter(versions.standing().map(|version| version.id().to_string()));
    match versions.standing().find(|version| version.id().to_string() == name) {
        Some(version) => Ok(version),
        None => bail!("no version {name} stands; use one of {}", names.join(", ")),
    }
}

fn describe(proposal: &Proposal, base: VersionId, is_new: bool) -> String {
    let mut text = match is_new {
        true => format!(
            "From version {base} to {}:\n\n{}",
            proposal.version,
            check::changes_text(&proposal.changes)
        ),
        false if proposal.version != base => format!(
            "This file is version {base} already. It becomes {}, to outrank the one that it \
             undoes.",
            proposal.version
        ),
        false => format!("This file is version {base} already."),
    };
    for (rival, reason) in &proposal.rivals {
        text += &format!(
            "\n\nVersion {rival} was applied apart, and this file cannot follow it too: {}.\n\
             What was written under it is kept, out of sight until a file declares it.",
            reason.message
        );
    }
    text
}

fn watch(profile: &Profile, version: VersionId, wait: Duration) -> Result<Spread> {
    let style = ProgressStyle::with_template("{bar:40} {pos} of {len} edges have it")?;
    let progress = ProgressBar::new(profile.edges.len() as u64).with_style(style);
    let (name, started) = (version.to_string(), Instant::now());
    loop {
        let mut edges = survey::take(profile, &ProgressBar::hidden())?.edges;
        edges.retain(|it| it.status.is_some() || is_listed(profile, it));
        let seats = |test: &dyn Fn(Option<&EdgeStatus>) -> bool| {
            edges.iter().filter(|edge| test(edge.status.as_ref())).map(|edge| edge.edge).collect()
        };
        let spread = Spread {
            having: seats(&|status| status.is_some_and(|it| it.application == name)),
            lacking: seats(&|status| status.is_some_and(|it| it.application != name)),
            silent: seats(&|status| status.is_none()),
        };
        progress.set_position(spread.having.len() as u64);
        let is_beaten =
            edges.iter().flat_map(|edge| &edge.status).any(|it| it.rivals.contains(&name));
        if is_beaten || spread.lacking.is_empty() || started.elapsed() >= wait {
            progress.finish_and_clear();
            ensure!(
                !is_beaten,
                "another file was applied at the same time, and is in force; apply one that has what both add"
            );
            return Ok(spread);
        }
        thread::sleep(PAUSE);
    }
}
