//! `--export`: the impressions are exported too, and the table must end up equal to the tool's record.

use std::{
    collections::VecDeque,
    fmt,
    path::PathBuf,
    process::{Child, Command, Stdio},
    sync::{
        Arc,
        mpsc::{self, Receiver, RecvTimeoutError, Sender},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use driftwood_postgres::{Connection, Database};

use super::{cluster::Usage, findings::Finding, run::Run, score::Waits};

/// Between two looks at the table. Each lag is overstated by up to this much.
const POLL: Duration = Duration::from_millis(250);

pub fn app_sql(sql: &str) -> String {
    sql.replace("count COUNTER)", "count COUNTER) WITH (export = 'also')")
}

/// Runs `driftwood export --to`, which must lie beside this program.
pub struct Exporter {
    run: Arc<Run>,
    program: PathBuf,
    url: String,
}

/// An exporter that runs beside the load.
pub struct Running {
    stop: Sender<()>,
    thread: JoinHandle<Result<Exported>>,
}

#[derive(Default)]
pub struct Exported {
    kills: u32,
    cpu_s: f64,
    /// From a moment until the table has every impression that was safe by then.
    lags: Waits,
    impressions: u64,
}

struct Process(Child);

impl Exporter {
    pub fn new(run: Arc<Run>, url: &str) -> Result<Self> {
        let program = std::env::current_exe()?.with_file_name("driftwood");
        Ok(Self { run, program, url: url.into() })
    }

    /// Starts it. It is killed so many times, at even gaps over the load's duration.
    pub fn start(self, kills: u32) -> Running {
        let (stop, stopped) = mpsc::channel();
        Running { stop, thread: thread::spawn(move || self.watch(kills, &stopped)) }
    }

    fn watch(&self, kills: u32, stopped: &Receiver<()>) -> Result<Exported> {
        let mut database = Database::from_url(&self.url)?.connect()?;
        let (began, mut exported) = (Instant::now(), Exported::default());
        let kill_gap = Duration::from_secs_f64(self.run.plan.duration_s()) / (kills + 1);
        let (mut process, mut awaited) = (self.spawn(&[])?, VecDeque::<(Instant, Vec<u64>)>::new());
        let mut last_safe = self.run.model.safe_counts();
        while stopped.recv_timeout(POLL) == Err(RecvTimeoutError::Timeout) {
            ensure!(process.0.try_wait()?.is_none(), "the exporter has stopped by itself");
            if exported.kills < kills && kill_gap * (exported.kills + 1) <= began.elapsed() {
                exported.kills += 1;
                exported.cpu_s += Usage::of(process.0.id()).cpu_s;
                process = self.spawn(&[])?;
            }
            let safe = self.run.model.safe_counts();
            if std::mem::replace(&mut last_safe, safe.clone()) != safe {
                awaited.push_back((Instant::now(), safe));
            }
            // The table is missing until the exporter's first commit.
            let counts = self.read(&mut database).unwrap_or_else(|_| vec![0; last_safe.len()]);
            let is_exported =
                |due: &[u64]| due.iter().zip(&counts).all(|(due, count)| due <= count);
            while let Some((at, _)) = awaited.pop_front_if(|(_, due)| is_exported(due)) {
                exported.lags.record(at.elapsed());
            }
        }
        exported.cpu_s += Usage::of(process.0.id()).cpu_s;
        // It fails if an edge is gone for good, and has then drained the others.
        self.spawn(&["--once"])?.0.wait()?;
        let counts = self.read(&mut database)?;
        let miscount = self.run.model.miscount(&counts);
        if miscount != Default::default() {
            self.run.score.found(
                Finding::Miscount,
                "the export",
                format_args!("its table is wrong: {miscount:?}"),
            );
        }
        Ok(Exported { impressions: counts.iter().sum(), ..exported })
    }

    fn spawn(&self, options: &[&str]) -> Result<Process> {
        let mut command = Command::new(&self.program);
        command.args(["export", "--to", &self.url]).args(options).stdout(Stdio::null());
        command.arg("--profile").arg(self.run.cluster.folder().operator_profile_path());
        let child = command.spawn();
        child.map(Process).with_context(|| format!("cannot start {}", self.program.display()))
    }

    fn read(&self, database: &mut Connection) -> Result<Vec<u64>> {
        let mut counts = vec![0; self.run.plan.campaign_count()];
        for row in database.query("SELECT campaign, count FROM impressions", &[])? {
            let campaign = self.run.model.campaign(row.try_get(0)?)?;
            counts[campaign as usize] = row.try_get::<_, i64>(1)?.try_into()?;
        }
        Ok(counts)
    }
}

impl Running {
    /// Exports the rest, and checks the table.
    pub fn finish(self) -> Result<Exported> {
        _ = self.stop.send(());
        self.thread.join().map_err(|_| anyhow!("the watcher of the export has panicked"))?
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

impl fmt::Display for Exported {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { kills, cpu_s, lags, impressions } = self;
        let [median, p99] = [0.5, 0.99].map(|it| lags.quantile_ms(it).unwrap_or(f64::NAN));
        write!(
            out,
            "exported {impressions} impressions with {cpu_s:.1} s of the exporter's CPU, through \
             {kills} kills; from safe to exported: {median:.0} ms at p50, {p99:.0} ms at p99"
        )
    }
}
