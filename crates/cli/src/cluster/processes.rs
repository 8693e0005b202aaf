//! The edges of a cluster on this machine, as child processes.
//!
//! It runs every seat that the folder has keys for, so the commands that change the cluster start
//! and stop edges just by changing the folder. An edge that they stop is started again.
//!
//! Invariant: no edge outlives this process. Each reads from one pipe that only this process can
//! write to, and stops when it closes, which the kernel sees to even after SIGKILL.

use std::{
    collections::BTreeMap,
    env, fs,
    io::{self, PipeReader, PipeWriter},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result};
use driftwood_edge::cluster::ClusterFolder;
use driftwood_protocol::EdgeId;

/// After which an edge that was asked to stop is killed. That loses nothing that it confirmed.
const STOP_TIME_MAX: Duration = driftwood_edge::STOP_LIMIT.saturating_add(Duration::from_secs(1));

/// Dropping it stops every edge, and waits for them.
pub struct Processes {
    /// The SQL file that the next edge is started with.
    pub app: PathBuf,
    folder: ClusterFolder,
    /// When the folder's list of files had last changed, as of its last reading.
    changed_at: Option<SystemTime>,
    running: BTreeMap<u16, Child>,
    /// The tenure under which each seat was started. One that dies keeps it, and so stays dead.
    tenures: BTreeMap<u16, u64>,
    input: PipeReader,
    lifeline: Option<PipeWriter>,
}

impl Processes {
    pub fn start(app: &Path, folder: &ClusterFolder) -> Result<Self> {
        let (input, lifeline) = io::pipe()?;
        let logs = folder.path().join("logs");
        fs::create_dir_all(&logs).with_context(|| format!("cannot make {}", logs.display()))?;
        let mut processes = Self {
            app: app.to_owned(),
            folder: folder.clone(),
            changed_at: None,
            running: BTreeMap::new(),
            tenures: BTreeMap::new(),
            input,
            lifeline: Some(lifeline),
        };
        processes.start_missing()?;
        Ok(processes)
    }

    /// Starts the edges that are new, replaced or restarting. Gives their seats and process ids.
    pub fn start_missing(&mut self) -> Result<Vec<(u16, u32)>> {
        let changed_at = fs::metadata(self.folder.path()).and_then(|it| it.modified()).ok();
        // Two changes may have the same time, so a recent one is read again.
        let is_recent = changed_at.is_some_and(|at| at.elapsed().is_ok_and(|it| it.as_secs() < 1));
        if std::mem::replace(&mut self.changed_at, changed_at) != changed_at || is_recent {
            self.folder = ClusterFolder::open(self.folder.path()).unwrap_or(self.folder.clone());
        }
        let mut started = Vec::new();
        for seat in 0..self.folder.file().ledgers.edge_count() {
            let tenure = self.folder.file().tenure(EdgeId(seat));
            if self.tenures.get(&seat) != Some(&tenure) && self.folder.is_issued(seat) {
                if let Some(mut replaced) = self.running.remove(&seat) {
                    _ = replaced.kill().and_then(|()| replaced.wait());
                }
                let child =
                    self.spawn(seat).with_context(|| format!("cannot start edge {seat}"))?;
                started.push((seat, child.id()));
                self.running.insert(seat, child);
                self.tenures.insert(seat, tenure);
            }
        }
        Ok(started)
    }

    fn spawn(&self, seat: u16) -> io::Result<Child> {
        let (cluster, data) = (self.folder.path(), self.folder.data_path(seat));
        Command::new(env::current_exe()?)
            .args(["serve", "--exit-with-parent", "--local-pages", "--edge", &seat.to_string()])
            .args([&self.app, Path::new("--cluster"), cluster, Path::new("--data"), &data])
            .stdin(self.input.try_clone()?)
            .stdout(Stdio::null())
            .stderr(fs::File::options().create(true).append(true).open(self.log_path(seat))?)
            // Out of reach of the terminal's Ctrl-C, which would look like a crash from here.
            .process_group(0)
            .spawn()
    }

    /// The seat and the process id of each edge that is running.
    pub fn running(&self) -> impl ExactSizeIterator<Item = (u16, u32)> {
        self.running.iter().map(|(seat, child)| (*seat, child.id()))
    }

    /// An edge that has ended, though no command asked it to, and was not yet reported.
    pub fn reap(&mut self) -> Option<(u16, ExitStatus)> {
        loop {
            let mut children = self.running.iter_mut();
            let (seat, status) =
                children.find_map(|(seat, child)| Some((*seat, child.try_wait().ok()??)))?;
            self.running.remove(&seat);
            let has_retired =
                status.code() == Some(super::DEPARTED_CODE.into()) && !self.folder.is_issued(seat);
            if status.code() != Some(super::RESTART_CODE.into()) && !has_retired {
                return Some((seat, status));
            }
            self.tenures.remove(&seat);
        }
    }

    pub fn log_path(&self, seat: u16) -> PathBuf {
        self.folder.path().join(format!("logs/{seat}.log"))
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        self.lifeline = None;
        let asked = Instant::now();
        while !self.running.is_empty() && asked.elapsed() < STOP_TIME_MAX {
            if self.reap().is_none() {
                thread::sleep(Duration::from_millis(10));
            }
        }
        for child in self.running.values_mut() {
            _ = child.kill().and_then(|()| child.wait());
        }
    }
}
