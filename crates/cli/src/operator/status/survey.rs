//! Asks every edge how it is doing.
//!
//! Cost: one connection and two requests an edge, a few hundred edges at a time.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use driftwood_client::{
    Client, Error, Profile,
    api::{ClusterStatus, Digest, EdgeReport, EdgeStatus, ErrorCode},
};
use indicatif::ProgressBar;
use rayon::{ThreadPoolBuilder, prelude::*};

/// Silent edges each hold a thread until their timeout. This stays under the usual 1,024 files.
const THREADS_MAX: usize = 256;

pub fn take(profile: &Profile, progress: &ProgressBar) -> Result<ClusterStatus> {
    let count = profile.seats().count();
    ensure!(count > 0, "the profile lists no edges");
    let threads = ThreadPoolBuilder::new().num_threads(count.min(THREADS_MAX)).build()?;
    let seats = Vec::from_iter(profile.seats()).into_par_iter().with_max_len(1);
    let answers: Vec<_> = threads
        .install(|| seats.map(|seat| ask(profile, seat)).inspect(|_| progress.inc(1)).collect());
    // A bad profile says nothing about the cluster.
    if !answers.iter().any(Result::is_ok)
        && let Some(error) = answers.iter().flat_map(|it| it.as_ref().err()).find(|it| is_ours(it))
    {
        bail!("{error}");
    }
    let answering = profile.seats().zip(&answers).find(|(_, answer)| answer.is_ok());
    let charter = answering.and_then(|(seat, _)| client(profile, seat).ok()?.charter().ok());
    let edges = profile.seats().zip(answers);
    let report = |(seat, answer): (usize, Result<_, Error>)| {
        EdgeReport::new(seat as u16, profile.edges[seat].clone(), answer.map_err(describe))
    };
    Ok(ClusterStatus::new(edges.map(report).collect(), &charter.unwrap_or_default().layout))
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
