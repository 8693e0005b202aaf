//! `driftwood cluster up`: a whole cluster on loopback, for as long as this command runs.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    sync::{
        Arc,
        mpsc::{self, Receiver},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use driftwood::App;
use driftwood_client::{Client, Error, api::ErrorCode};
use driftwood_edge::{
    cluster::{Addresses, ClusterFolder},
    signals,
};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;

use super::processes::Processes;
use crate::{
    answer::Answer,
    check,
    operator::apply::{self, Started},
    table::table,
    text::{counted, program, shell_word},
};

const EDGES_DEFAULT: u16 = 3;
const EDGES_LISTED_MAX: usize = 12;
const POLL: Duration = Duration::from_millis(50);
/// After this long, it says what an edge waits for.
const EXPLAIN_AFTER: Duration = Duration::from_secs(10);
/// For an edge that does not answer at all. One that is catching up may take any time.
const SILENCE_MAX: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Options {
    /// The application's SQL file.
    #[arg(value_name = "APP.sql")]
    app: PathBuf,
    /// How many edges [default: as many as the folder has, or else 3].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=5000))]
    edges: Option<u16>,
    /// The folder for the keys, data and logs. One from an earlier run is used again.
    #[arg(long, value_name = "DIR", env = "DRIFTWOOD_CLUSTER", default_value = super::FOLDER)]
    cluster: PathBuf,
    /// Print one line of JSON for each event: ready, started, died, stopped.
    #[arg(long)]
    json: bool,
}

pub fn run(options: &Options) -> Result<()> {
    let app = Arc::new(check::load(&options.app)?);
    let file = options.app.canonicalize()?;
    let (folder, _lock) = open_folder(&std::path::absolute(&options.cluster)?, options.edges)?;
    let (interrupt, interrupts) = mpsc::sync_channel(1);
    signals::on(signals::STOP_OR_HANGUP, move |_| _ = interrupt.try_send(()))?;

    // An edge with an empty disk joins only if its file has been applied. So edges are started with
    // a copy of the last such file, which nobody edits.
    let copy = folder.started_with_path();
    let has_data = (0..folder.file().ledgers.edge_count()).any(|it| folder.data_path(it).exists());
    if !has_data {
        app.check_as_new(None).map_err(|why| why.in_file(options.app.display().to_string()))?;
    }
    let first_file = if has_data && copy.exists() { &copy } else { &file };
    let mut processes = Processes::start(first_file, &folder)?;
    wait_until_ready(&folder, &mut processes, &interrupts)?;
    let started = apply::at_start(&folder, &app, &options.app)?;
    folder.note_start(&app, &started.version.app)?;
    processes.app.clone_from(&copy);
    how_to_connect(&app, &file, &started, &folder, &processes).print(options.json)?;
    while interrupts.recv_timeout(POLL).is_err() {
        while let Some((seat, status)) = processes.reap() {
            let (log, app, cluster) =
                (processes.log_path(seat), shell_word(&copy), shell_word(folder.path()));
            let text = format!(
                "Edge {seat} has died ({status}). Its log is {}. To run it again, in another terminal:\n  \
                 {} serve {app} --cluster {cluster} --edge {seat} --local-pages",
                log.display(),
                program(),
            );
            let json =
                json!({ "event": "died", "edge": seat, "status": status.to_string(), "log": log });
            Answer::new(text, json).print(options.json)?;
        }
        for (seat, id) in processes.start_missing()? {
            let json = json!({ "event": "started", "edge": seat, "process": id });
            Answer::new(format!("Edge {seat} has started, as process {id}."), json)
                .print(options.json)?;
        }
        ensure!(processes.running().len() > 0, "every edge has died; see their logs");
    }
    drop(processes);
    let text = format!("\nStopped. The data is kept in {}.", folder.path().display());
    Answer::new(text, json!({ "event": "stopped" })).print(options.json)
}

/// With a lock, without which a second run would take the first one's edges for its own.
fn open_folder(path: &Path, edges: Option<u16>) -> Result<(ClusterFolder, File)> {
    let shown = path.display();
    let lock = fs::create_dir_all(path).and_then(|()| File::create(path.join(super::UP_LOCK)));
    let lock = lock.with_context(|| format!("cannot write in {shown}"))?;
    ensure!(
        lock.try_lock().is_ok(),
        "the cluster in {shown} is already up; stop it, or choose another --cluster"
    );
    let folder = match ClusterFolder::exists(path) {
        true => ClusterFolder::open(path)?,
        false => ClusterFolder::create(
            path,
            Addresses::loopback(edges.unwrap_or(EDGES_DEFAULT).into())?,
        )?,
    };
    let count = folder.file().ledgers.edges().count();
    ensure!(
        edges.is_none_or(|edges| usize::from(edges) == count),
        "the cluster in {shown} has {}; leave out --edges, and then use `cluster grow`, or choose another --cluster",
        counted(count, "edge")
    );
    Ok((folder, lock))
}

fn wait_until_ready(
    folder: &ClusterFolder,
    processes: &mut Processes,
    interrupts: &Receiver<()>,
) -> Result<()> {
    // Readiness needs no token, and the operator's may have expired.
    let profile = folder.profile(String::new())?;
    let style = ProgressStyle::with_template("{bar:40} {pos} of {len} edges ready")?;
    let seats = folder.file().ledgers.edges().map(|edge| edge.0);
    let seats = Vec::from_iter(seats.filter(|&seat| folder.is_issued(seat)));
    let progress = ProgressBar::new(seats.len() as u64)
        .with_style(style)
        .with_finish(ProgressFinish::AndClear);
    for seat in seats {
        let mut client = Client::only_at(&profile, seat.into())?.with_patience(Duration::ZERO);
        let (started, mut has_explained) = (Instant::now(), false);
        let mut silence = Silence { since: started };
        while let Err(error) = client.ready() {
            if started.elapsed() > EXPLAIN_AFTER && !std::mem::replace(&mut has_explained, true) {
                let advice = format!("`{} status` says for whom, and what to do", program());
                progress.suspend(|| eprintln!("Waiting for edge {seat}: {error}. {advice}."));
            }
            progress.tick();
            // A lone edge has nobody to catch up with.
            ensure!(
                folder.only_keeper() != Some(seat)
                    || !matches!(error, Error::Refused { code: ErrorCode::CatchingUp, .. }),
                "the data of edge {seat} is empty or old, or its witness is gone. Restore a backup, \
                 or run `driftwood cluster found` to go on with it as it is"
            );
            if let Some((seat, status)) = processes.reap() {
                let log = fs::read_to_string(processes.log_path(seat)).unwrap_or_default();
                let last_words =
                    log.lines().last().unwrap_or_default().trim_start_matches("error: ");
                bail!("edge {seat} did not start ({status}): {last_words}");
            }
            ensure!(
                interrupts.recv_timeout(POLL).is_err(),
                "interrupted before every edge was ready"
            );
            let log = processes.log_path(seat);
            ensure!(
                !silence.is_too_long(&error, Instant::now()),
                "edge {seat} is not ready: {error}; see {}",
                log.display()
            );
        }
        progress.inc(1);
    }
    Ok(())
}

/// The time since an edge last said that it was catching up.
struct Silence {
    since: Instant,
}

impl Silence {
    /// Whether to give up on an edge whose latest answer is `error`.
    fn is_too_long(&mut self, error: &Error, now: Instant) -> bool {
        if let Error::Refused { code: ErrorCode::CatchingUp, .. } = error {
            self.since = now;
        }
        now - self.since >= SILENCE_MAX
    }
}

fn how_to_connect(
    app: &App,
    file: &Path,
    Started { version, plan }: &Started,
    folder: &ClusterFolder,
    processes: &Processes,
) -> Answer {
    let url = |seat: u16| folder.file().edges[usize::from(seat)].url();
    let (profile, count) = (folder.operator_profile_path(), processes.running().len());
    let rows = processes.running().map(|(seat, id)| [seat.to_string(), url(seat), id.to_string()]);
    let mut edges = table(["edge", "address", "process"], rows.take(EDGES_LISTED_MAX));
    if count > EDGES_LISTED_MAX {
        edges += &format!("\n… and {} more", count - EDGES_LISTED_MAX);
    }
    let is_in_force = version.app.digest() == app.digest();
    let served = match is_in_force {
        true => file.display().to_string(),
        false => format!(
            "version {}, which was applied after {}.\nTo go back, `driftwood apply` that file",
            version.id(),
            file.display()
        ),
    };
    let applied = plan.iter().map(|plan| format!("Applied the edited file. {plan}"));
    let warnings = check::warnings(&version.app, &[]);
    let sections = Vec::from_iter(applied.chain(warnings.clone()).chain([edges])).join("\n\n");
    let text = format!(
        "{sections}\n\n\
         Ready: {count} serving {served}.\n\
         Keys, data and logs are in {cluster}. In another terminal:\n\n  \
         export DRIFTWOOD_PROFILE={profile}\n  \
         {driftwood} status --wait 10\n  \
         {driftwood} console\n  \
         {driftwood} schema\n\n  \
         TOKEN=$({driftwood} token me --role operator --cluster {cluster})\n  \
         curl --cacert {ca} -H \"Authorization: Bearer $TOKEN\" {first}/v1/digests\n\n\
         Ctrl-C stops every edge.",
        count = counted(count, "edge"),
        cluster = shell_word(folder.path()),
        profile = shell_word(&profile),
        driftwood = program(),
        ca = shell_word(&folder.ca_path()),
        first = url(folder.file().ledgers.edges().next().map_or(0, |edge| edge.0)),
    );
    let edges = processes
        .running()
        .map(|(seat, id)| json!({ "edge": seat, "url": url(seat), "process": id }));
    let json = json!({
        "event": "ready",
        "profile": profile,
        "edges": Vec::from_iter(edges),
        "version": version.id().to_string(),
        "applied": plan.is_some(),
        "file_in_force": is_in_force,
        "warnings": warnings,
    });
    Answer::new(text, json)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_edge_is_given_up_for_its_silence_and_never_for_how_long_it_catches_up() {
        let started = Instant::now();
        let mut silence = Silence { since: started };
        let mut gives_up = |code, seconds| {
            let error = Error::Refused { code, message: String::new() };
            silence.is_too_long(&error, started + Duration::from_secs(seconds))
        };
        assert!((0..=3_600).all(|second| !gives_up(ErrorCode::CatchingUp, second)));
        assert!(!gives_up(ErrorCode::Unavailable, 3_600 + 119));
        assert!(gives_up(ErrorCode::Unavailable, 3_600 + 120));
    }
}
