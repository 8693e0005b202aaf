//! The edges of a run: real processes, each with its cores, a folder on disk and a witness.
//!
//! Invariant: nothing outlives the run. Dropping the cluster kills its processes, each of which
//! also exits by itself if the tool dies; dropping the [`Scratch`] removes every file.

mod builds;
mod cores;
mod faults;
mod process;
mod scratch;
mod sockets;
mod usage;

use std::{collections::BTreeSet, path::PathBuf, sync::Arc, time::Duration};

use anyhow::Context;
use driftwood_edge::cluster::{Addresses, ClusterFolder};
use parking_lot::Mutex;

pub use self::cores::pin;
use self::faults::InForce;
pub use self::{
    cores::Cores,
    faults::{Backup, Fault, Injected},
    process::{EdgeOptions, serve},
    scratch::Scratch,
    usage::{Footprint, Usage},
};
use super::timeline::Sizes;
use crate::{
    fault::{Machine, State},
    workload::{FaultKind, Plan},
};

/// The application that every run plays.
pub const APP_SQL: &str = include_str!("../../../../../examples/pinecrest/app.sql");

/// The folder in memory that has a folder for each edge's machine.
const MACHINES: &str = "edges";

/// Beyond this many, edges start in waves.
const FIRST_WAVE: usize = 60;
const WAVE_PER_CORE: usize = 3;
const WAVE_GAP: Duration = Duration::from_millis(250);
const WAVE_GAPS_MAX: usize = 8;
const STOP_MAX: Duration = Duration::from_secs(60);

/// A cluster on loopback, into which faults can be [injected](Self::inject).
pub struct Cluster {
    /// First, so that the processes end before their folders go.
    seats: Vec<Mutex<Seat>>,
    in_force: Mutex<Vec<Arc<InForce>>>,
    /// The builds that edges change to when they restart.
    pub(super) builds: Mutex<builds::Builds>,
    setup: Setup,
    folder: ClusterFolder,
    scratch: Arc<Scratch>,
    cores: Cores,
}

/// What a cluster runs, and what may happen to it.
#[derive(Clone, Debug)]
pub struct Setup {
    /// How many edges.
    pub edges: usize,
    /// The failure domains of the first so many of them.
    pub domains: Vec<String>,
    /// The application.
    pub app_sql: String,
    /// The kinds of fault that may be injected. Being ready for one can cost the edges CPU time.
    pub faults: BTreeSet<FaultKind>,
    /// The address of a cache of packs, if the edges are to send phones there.
    pub cache: Option<String>,
    /// The `driftwood-lab` program.
    pub program: PathBuf,
    /// Whether that may be the one of `c662031f`.
    pub may_run_old_edges: bool,
}

struct Seat {
    machine: Machine,
    /// What this seat's earlier processes used.
    earlier: Usage,
    disk_peak_bytes: u64,
}

impl Setup {
    /// For a cluster that plays `plan`, ready for its faults only.
    pub fn for_plan(plan: &Plan) -> Self {
        let faults = plan.faults().iter().map(|fault| fault.kind).collect();
        Self { faults, ..Self::new(plan.edges(), &super::targeting::app_sql(plan)) }
    }

    /// For a cluster that `driftwood-lab` itself starts, ready for every kind of fault.
    pub fn new(edges: usize, app_sql: &str) -> Self {
        // This path stays good if the program is rebuilt during the run.
        let program = "/proc/self/exe".into();
        let (domains, faults) = (Vec::new(), FaultKind::ALL.into());
        Self {
            edges,
            domains,
            app_sql: app_sql.into(),
            faults,
            cache: None,
            program,
            may_run_old_edges: false,
        }
    }
}

impl Seat {
    fn usage(&mut self) -> Usage {
        self.earlier.then(self.machine.process().map(|it| Usage::of(it.id())).unwrap_or_default())
    }

    /// Call just before the process is ended.
    fn retire(&mut self) {
        self.earlier = self.usage();
    }
}

impl Cluster {
    /// Makes the keys and starts every edge. They may not be listening yet.
    pub fn start(setup: Setup, scratch: Arc<Scratch>, cores: Cores) -> anyhow::Result<Self> {
        std::fs::write(scratch.disk("app.sql"), &setup.app_sql)?;
        let addresses = Addresses::loopback(setup.edges)?;
        let mut domains = setup.domains.clone();
        domains.resize(setup.edges, String::new());
        let layout = driftwood_protocol::Layout::for_domains(domains)?;
        let mut folder = ClusterFolder::create_with(&scratch.disk("cluster"), addresses, layout)?;
        if setup.may_run_old_edges {
            folder = builds::as_the_oldest_release_made_it(&folder)?;
        }
        let mut cluster = Self {
            seats: Vec::new(),
            in_force: Mutex::default(),
            builds: Mutex::default(),
            setup,
            folder,
            scratch,
            cores,
        };
        // Every machine comes first, since an edge looks at the faults of those that it dials.
        (0..cluster.setup.edges).try_for_each(|_| cluster.add_seat())?;
        let wave = WAVE_PER_CORE * cluster.cores.for_edges();
        for (edge, seat) in cluster.seats.iter().enumerate() {
            if edge >= FIRST_WAVE && edge % wave == 0 {
                cluster.await_lull();
            }
            cluster.launch(edge, &mut seat.lock())?;
        }
        Ok(cluster)
    }

    /// Starts an edge in the next seat, for which `driftwood cluster grow` has made keys. The edges
    /// must share their cores.
    pub fn start_newcomer(&mut self) -> anyhow::Result<()> {
        let edge = self.seats.len();
        self.add_seat()?;
        self.launch(edge, &mut self.seats[edge].lock())
    }

    /// Stops an edge as an operator would, and starts it again. It may not be listening yet.
    pub fn restart(&self, edge: usize) -> anyhow::Result<()> {
        let mut seat = self.seats[edge].lock();
        seat.retire();
        seat.machine.stop(STOP_MAX).with_context(|| format!("edge {edge} does not stop"))?;
        self.launch(edge, &mut seat)
    }

    fn add_seat(&mut self) -> std::io::Result<()> {
        let edge = self.seats.len();
        let memory = self.scratch.witness(MACHINES).join(edge.to_string());
        let mut machine = Machine::new(&self.data_path(edge), &memory)?;
        if self.scratch.has_lasting_witnesses {
            machine.keep_witness_in(&self.scratch.disk(&format!("witness-{edge}")))?;
        }
        if self.setup.faults.iter().any(|it| matches!(it, FaultKind::PowerLoss | FaultKind::Reboot))
        {
            machine.expect_power_loss();
        }
        self.seats.push(Mutex::new(Seat {
            machine,
            earlier: Usage::default(),
            disk_peak_bytes: 0,
        }));
        Ok(())
    }

    /// Waits until the edges leave some of their cores idle. Each opens dozens of links, and a
    /// thousand that start at once are too slow to finish a handshake in time.
    fn await_lull(&self) {
        let busy_s = 0.75 * WAVE_GAP.as_secs_f64() * self.cores.for_edges() as f64;
        let mut used_s = self.cpu_s();
        for _ in 0..WAVE_GAPS_MAX {
            std::thread::sleep(WAVE_GAP);
            let before_s = std::mem::replace(&mut used_s, self.cpu_s());
            if used_s - before_s < busy_s {
                return;
            }
        }
    }

    /// A cluster that somebody else runs, so none of its processes is ours.
    pub fn attach(folder: ClusterFolder, scratch: Arc<Scratch>, cores: Cores) -> Self {
        let setup = Setup::new(0, APP_SQL);
        Self {
            seats: Vec::new(),
            in_force: Mutex::default(),
            builds: Mutex::default(),
            setup,
            folder,
            scratch,
            cores,
        }
    }

    /// The edges that no fault has stopped.
    pub fn running(&self) -> Vec<usize> {
        let runs = |&edge: &usize| self.seats[edge].lock().machine.state() == State::Running;
        (0..self.seats.len()).filter(runs).collect()
    }

    /// Fails if an edge has stopped by itself.
    pub fn check_alive(&self) -> anyhow::Result<()> {
        for (edge, seat) in self.seats.iter().enumerate() {
            if let Some(process) = seat.lock().machine.process()
                && let Some(status) = process.try_wait()?
            {
                anyhow::bail!("edge {edge} stopped by itself ({status}); its log is above");
            }
        }
        Ok(())
    }

    /// What each seat has used since the cluster started.
    pub fn usage(&self) -> impl Iterator<Item = Usage> {
        self.seats.iter().map(|seat| seat.lock().usage())
    }

    /// The memory and disk that an edge takes now.
    pub fn footprint(&self, edge: usize) -> Footprint {
        let process_id = self.seats[edge].lock().machine.process().map(|process| process.id());
        Footprint::of(process_id, &self.data_path(edge))
    }

    /// The most that any edge takes now.
    pub(super) fn sizes(&self) -> std::io::Result<Sizes> {
        let sockets = sockets::Sockets::list()?;
        let of_edge = |(edge, listed): (usize, &Addresses)| {
            let process_id = self.seats.get(edge)?.lock().machine.process()?.id();
            let port = listed.client.rsplit_once(':')?.1.parse().ok()?;
            let (rss_bytes, mb) = (Usage::resident_bytes(process_id), |bytes| bytes as f64 / 1e6);
            Some(Sizes {
                edge_rss_mb: mb(rss_bytes),
                edge_memory_mb: mb(rss_bytes + sockets.bytes_of(process_id, port)),
                edge_disk_mb: mb(usage::disk_bytes(&self.data_path(edge))),
                edge_packs_mb: mb(usage::nameless_bytes(process_id)),
                ..Sizes::default()
            })
        };
        let edges = self.folder.file().edges.iter().enumerate();
        Ok(edges.filter_map(of_edge).fold(Sizes::default(), Sizes::max))
    }

    /// Looks at every edge's folder, and gives the most that any has been seen to take.
    pub fn measure_disks(&self) -> u64 {
        let measure = |(edge, seat): (usize, &Mutex<Seat>)| {
            let (bytes, mut seat) = (usage::disk_bytes(&self.data_path(edge)), seat.lock());
            seat.disk_peak_bytes = seat.disk_peak_bytes.max(bytes);
            seat.disk_peak_bytes
        };
        self.seats.iter().enumerate().map(measure).max().unwrap_or(0)
    }

    /// The CPU time of all edges since the cluster started.
    pub fn cpu_s(&self) -> f64 {
        self.usage().map(|edge| edge.cpu_s).sum()
    }

    /// The cluster's description and keys.
    pub fn folder(&self) -> &ClusterFolder {
        &self.folder
    }

    /// Where an edge keeps its database.
    pub fn data_path(&self, edge: usize) -> PathBuf {
        self.folder.data_path(edge as u16)
    }
}

impl Drop for Cluster {
    /// Signals them all before any is waited for. On full cores, each would die only in its turn.
    fn drop(&mut self) {
        for process in self.seats.iter_mut().filter_map(|seat| seat.get_mut().machine.process()) {
            // It fails only if the process has already ended.
            _ = process.kill();
        }
    }
}
