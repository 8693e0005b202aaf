//! Makes a history: real edges and phones, under load, in rounds of faults that each end in calm.
//!
//! It judges nothing. The seed fixes the faults and each caller's draws, but not how they interleave.

mod author;
mod caller;
mod changes;
mod follower;
mod http;
mod log;
mod nemesis;
mod owner;
mod phone;
pub mod phone_app;
mod schedule;
mod server;
mod settle;

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    thread::{self, ScopedJoinHandle},
    time::Duration,
};

use driftwood_client::Client;
use driftwood_edge::cluster::{Addresses, OPERATOR_ROLE, Profile};
use parking_lot::Mutex;
use rand::RngExt;

use self::{
    author::Author,
    changes::{Administrator, Change},
    follower::Follower,
    log::Log,
    owner::Owner,
    server::Server,
};
use super::{
    app::{APP_SQL, Relation},
    history::Entry,
};
use crate::{
    load::cluster::{Cluster, Cores, Scratch, Setup},
    workload::{
        FaultKind,
        draws::{Draws as Dice, draws},
    },
};

const TOKEN_LIFETIME: Duration = Duration::from_secs(365 * 24 * 3600);
const START_PATIENCE: Duration = Duration::from_secs(120);
const FOLLOWED: [Relation; 4] =
    [Relation::Roster, Relation::Plays, Relation::Notes, Relation::Playable];

/// How large a run is.
#[derive(Debug, clap::Args)]
pub struct Size {
    /// The number of edges.
    #[arg(long, value_name = "N", default_value_t = 5, value_parser = at_least_one)]
    pub edges: usize,

    /// The number of phones. Each is cloned once.
    #[arg(long, value_name = "N", default_value_t = 6)]
    pub phones: usize,

    /// The number of callers of the HTTP API.
    #[arg(long, value_name = "N", default_value_t = 24)]
    pub servers: usize,

    /// The number of rounds. Three have every kind of fault.
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = at_least_one)]
    pub rounds: usize,

    /// How long a fault lasts, on average.
    #[arg(long, value_name = "MS", default_value_t = 1500)]
    pub fault_ms: u64,

    /// How long each caller and phone rests between two steps, on average.
    #[arg(long, value_name = "MS", default_value_t = 25)]
    pub rest_ms: u64,

    /// In place of the edges' faults, change the cluster with this `driftwood` program: grow it from
    /// one edge to three and to --edges, replace one, retire one, and restart them in both ways.
    #[arg(long, value_name = "PROGRAM", conflicts_with = "rounds")]
    pub changes: Option<PathBuf>,
}

/// What the threads of a run share.
struct Run {
    /// First, so that its edges end before their folders go.
    administrator: Option<Administrator>,
    /// The edges that callers try.
    seats: Mutex<Vec<usize>>,
    cluster: Cluster,
    scratch: Arc<Scratch>,
    operator: Profile,
    log: Log,
    author: Author,
    rest: Duration,
    /// The edge that a fault is about to strike, or has just struck.
    focus: AtomicUsize,
    is_loading: AtomicBool,
    is_over: AtomicBool,
}

/// Plays a run in a new folder under `dir`. It ends early if a round does not settle.
pub fn record(size: &Size, seed: u64, dir: &Path) -> anyhow::Result<Vec<Entry>> {
    let run = Run::start(size, dir)?;
    let followers = FOLLOWED.map(Follower::new);
    thread::scope(|scope| {
        for (number, follower) in (0..).zip(&followers) {
            let run = &run;
            scope.spawn(move || follower.follow(run, draws(seed, "follower", number)));
        }
        let outcome = play(&run, size, seed, &followers);
        run.is_over.store(true, Relaxed);
        outcome
    })?;
    Ok(std::mem::take(&mut run.log.entries()))
}

fn play(run: &Run, size: &Size, seed: u64, followers: &[Follower]) -> anyhow::Result<()> {
    let server = |number| Server::new(run, draws(seed, "server", number as u64));
    let owner = |number| Owner::new(run, number, draws(seed, "owner", number as u64));
    let mut servers = Vec::from_iter((0..size.servers).map(server));
    let mut owners = (0..size.phones).map(owner).collect::<Result<Vec<_>, _>>()?;
    let changes = match size.changes {
        Some(_) => Change::plan(size.edges).map(Some).to_vec(),
        None => vec![None; size.rounds],
    };
    for (round, change) in changes.into_iter().enumerate() {
        let mut dice = draws(seed, "round", round as u64);
        let lanes = if change.is_some() {
            Default::default()
        } else {
            schedule::plan(size, seed, round, &mut dice)
        };
        run.is_loading.store(true, Relaxed);
        thread::scope(|scope| {
            servers.iter_mut().for_each(|server| _ = scope.spawn(|| server.work()));
            let owners =
                Vec::from_iter(owners.iter_mut().map(|owner| scope.spawn(|| owner.work())));
            let lanes = lanes.map(|lane| {
                let dice = draws(dice.random(), "lane", 0);
                scope.spawn(|| nemesis::strike(run, lane, dice))
            });
            let struck = lanes.map(join);
            let calm = Duration::from_millis(size.fault_ms);
            let changed = run
                .administrator
                .as_ref()
                .zip(change)
                .map(|(it, change)| it.make(change, run, calm, &mut dice));
            run.is_loading.store(false, Relaxed);
            struck
                .into_iter()
                .chain(changed)
                .chain(owners.into_iter().map(join))
                .collect::<anyhow::Result<()>>()
        })?;
        if !settle::settle(run, &mut owners, followers, &mut dice) {
            // The history shows that this edge is silent, and this says why.
            run.cluster.check_alive().unwrap_or_else(|why| eprintln!("{why}"));
            break;
        }
        run.cluster.check_alive()?;
    }
    Ok(())
}

impl Size {
    /// The kinds of fault that make no sense with this many edges, or are not injected in this run.
    pub fn faults_skipped(&self) -> Vec<FaultKind> {
        let is_skipped =
            |&kind: &_| self.changes.is_some() || !schedule::is_possible(kind, self.edges);
        FaultKind::ALL.into_iter().filter(is_skipped).collect()
    }
}

impl Run {
    fn start(size: &Size, dir: &Path) -> anyhow::Result<Self> {
        let scratch = Arc::new(Scratch::create(dir)?);
        let (setup, cores) = (Setup::new(size.edges, APP_SQL), Cores::split(size.edges)?);
        let start = |program: &Path| Administrator::start(program, size.edges, scratch.clone());
        let administrator = size.changes.as_deref().map(start).transpose()?;
        let cluster = match &administrator {
            Some(it) => Cluster::attach(it.folder.clone(), scratch.clone(), cores),
            None => Cluster::start(setup, scratch.clone(), cores)?,
        };
        let mut operator = profile(&cluster, "auditor", OPERATOR_ROLE, 0)?;
        let seats = Vec::from_iter(operator.seats());
        if let Some(administrator) = &administrator {
            operator.edges = administrator.addresses.iter().map(Addresses::url).collect();
        }
        for &edge in &seats {
            Client::only_at(&operator, edge)?.with_patience(START_PATIENCE).ready()?;
        }
        Ok(Self {
            administrator,
            seats: Mutex::new(seats),
            cluster,
            scratch,
            operator,
            log: Log::new(),
            author: Author::default(),
            rest: Duration::from_millis(size.rest_ms),
            focus: AtomicUsize::new(0),
            is_loading: AtomicBool::new(false),
            is_over: AtomicBool::new(false),
        })
    }

    /// Rests, and says whether the round's load goes on.
    fn pace(&self, dice: &mut Dice) -> bool {
        thread::sleep(self.rest.mul_f64(dice.random_range(0.0..2.0)));
        self.is_loading.load(Relaxed)
    }

    fn pick_edge(&self, dice: &mut Dice) -> usize {
        let seats = self.seats.lock();
        let any = seats[dice.random_range(0..seats.len())];
        if dice.random_bool(0.25) { self.focus.load(Relaxed) } else { any }
    }

    /// With every edge that there will be.
    fn profile(&self, subject: &str, role: &str, home: u16) -> anyhow::Result<Profile> {
        let edges = self.operator.edges.clone();
        Ok(Profile { edges, ..profile(&self.cluster, subject, role, home)? })
    }

    fn running(&self) -> Vec<usize> {
        if self.administrator.is_some() {
            self.seats.lock().clone()
        } else {
            self.cluster.running()
        }
    }

    fn focus_on(&self, edge: usize) {
        self.focus.store(edge, Relaxed);
    }

    fn is_over(&self) -> bool {
        self.is_over.load(Relaxed)
    }
}

fn profile(cluster: &Cluster, subject: &str, role: &str, home: u16) -> anyhow::Result<Profile> {
    let token = cluster.folder().signer()?.mint(subject, role, home, TOKEN_LIFETIME);
    Ok(cluster.folder().profile(token)?)
}

fn join(thread: ScopedJoinHandle<anyhow::Result<()>>) -> anyhow::Result<()> {
    thread.join().unwrap_or_else(|_| Err(anyhow::anyhow!("a thread of the audit panicked")))
}

fn at_least_one(text: &str) -> Result<usize, std::num::ParseIntError> {
    text.parse().map(std::num::NonZero::get)
}
