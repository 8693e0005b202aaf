//! Asks every edge how it is doing.
//!
//! Cost: one connection and two requests an edge, a few hundred edges at a time.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use anyhow::{Result, bail, ensure};
use driftwood_client::{
    Client, Error, Profile,
    api::{Charter, ClusterStatus, Digest, EdgeReport, EdgeStatus, ErrorCode},
};
use indicatif::ProgressBar;
use rayon::{ThreadPoolBuilder, prelude::*};

/// Silent edges each hold a thread until their timeout. This stays under the usual 1,024 files.
const THREADS_MAX: usize = 256;

type Answers = BTreeMap<usize, Result<(EdgeStatus, Vec<Digest>), Error>>;

/// What the edges have said.
pub struct Surveyed {
    pub cluster: ClusterStatus,
    /// The latest, or an empty one if no edge gave it.
    pub charter: Charter,
    /// The seat of the edge that gave it.
    pub informant: Option<usize>,
    /// The profile that was given, with the edges that have come, moved or gone since it was made.
    pub profile: Profile,
}

pub fn take(profile: &Profile, progress: &ProgressBar) -> Result<ClusterStatus> {
    look(profile, progress).map(|it| it.cluster)
}

pub fn look(given: &Profile, progress: &ProgressBar) -> Result<Surveyed> {
    ensure!(given.seats().count() > 0, "the profile lists no edges");
    let mut answers = ask_all(given, given.seats().collect(), progress)?;
    // A bad profile says nothing about the cluster.
    if !answers.values().any(Result::is_ok)
        && let Some(error) =
            answers.values().flat_map(|it| it.as_ref().err()).find(|it| is_ours(it))
    {
        bail!("{error}");
    }
    let (informant, charter) = latest_charter(given, &answers).unzip();
    let charter = charter.unwrap_or_default();
    let profile = follow_roster(given, &charter, &mut answers, progress)?;
    if informant.is_some() && !charter.versions.uses_days() {
        // An earlier release goes on telling the last date that it agreed on.
        answers.values_mut().flatten().for_each(|(status, _)| status.agreed_date = None);
    }
    let report = |(seat, answer): (usize, Result<_, Error>)| {
        EdgeReport::new(seat as u16, profile.edges[seat].clone(), answer.map_err(describe))
    };
    let mut cluster =
        ClusterStatus::new(answers.into_iter().map(report).collect(), &charter.layout);
    if let Some(version) = charter.versions.current() {
        let grants = std::collections::BTreeSet::from_iter(version.app.blind_set_grants());
        cluster.notes.extend(grants.into_iter().map(|(role, set)| {
            format!(
                "`{role}` may write the set `{set}` but not read it, so its devices' writes to keys \
                 that others have written have no effect; GRANT SELECT ON {set} TO {role}"
            )
        }));
    }
    Ok(Surveyed { cluster, charter, informant, profile })
}

/// An edge that is cut off, or whose disk is full, still answers, with an old charter.
fn latest_charter(profile: &Profile, answers: &Answers) -> Option<(usize, Charter)> {
    let statuses = answers.iter().filter_map(|(&seat, it)| Some((seat, &it.as_ref().ok()?.0)));
    let mut statuses = Vec::from_iter(statuses);
    statuses.sort_by_key(|(_, it)| {
        Reverse((it.layout_version, it.caught_up, it.disk_error.is_none(), !it.linked.is_empty()))
    });
    statuses
        .into_iter()
        .find_map(|(seat, _)| Some((seat, client(profile, seat).ok()?.charter().ok()?)))
}

/// Asks each edge that has not answered where `charter` says that it is, and forgets those that have retired.
fn follow_roster(
    given: &Profile,
    charter: &Charter,
    answers: &mut Answers,
    progress: &ProgressBar,
) -> Result<Profile> {
    let (mut profile, mut elsewhere) = (given.clone(), Vec::new());
    for (edge, member) in charter.roster.iter() {
        let (seat, url) = (usize::from(edge.0), format!("https://{}", member.client));
        profile.edges.resize(profile.edges.len().max(seat + 1), String::new());
        if answers.get(&seat).is_some_and(Result::is_ok) {
            continue;
        }
        if charter.layout.is_retired(edge) {
            profile.edges[seat].clear();
            answers.remove(&seat);
        } else if profile.edges[seat] != url {
            profile.edges[seat] = url;
            elsewhere.push(seat);
        }
    }
    progress.set_length(progress.position() + elsewhere.len() as u64);
    for (seat, answer) in ask_all(&profile, elsewhere, progress)? {
        // The profile's address may be that of a proxy, and the only one in reach.
        if answer.is_err() && answers.contains_key(&seat) {
            profile.edges[seat].clone_from(&given.edges[seat]);
        } else {
            answers.insert(seat, answer);
        }
    }
    Ok(profile)
}

fn ask_all(profile: &Profile, seats: Vec<usize>, progress: &ProgressBar) -> Result<Answers> {
    let threads =
        ThreadPoolBuilder::new().num_threads(seats.len().clamp(1, THREADS_MAX)).build()?;
    let answers = seats.into_par_iter().with_max_len(1).map(|seat| (seat, ask(profile, seat)));
    Ok(threads.install(|| answers.inspect(|_| progress.inc(1)).collect()))
}

fn ask(profile: &Profile, seat: usize) -> Result<(EdgeStatus, Vec<Digest>), Error> {
    let mut client = client(profile, seat)?;
    Ok((client.status()?, client.digests(true)?.relations))
}

fn client(profile: &Profile, seat: usize) -> Result<Client, Error> {
    Ok(Client::only_at(profile, seat)?.with_patience(Duration::ZERO))
}

fn describe(error: Error) -> String {
    match error {
        Error::Unreachable { cause, .. } => format!("down: {cause}"),
        error => format!("failing: {error}"),
    }
}

fn is_ours(error: &Error) -> bool {
    matches!(
        error,
        Error::Profile(_)
            | Error::Refused { code: ErrorCode::Unauthorized | ErrorCode::Forbidden, .. }
    )
}
