//! What a device remembers of its network from one sync to the next.

use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, MutexGuard, PoisonError};

use driftwood_protocol::{Remnant, Storage};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

use super::edges::Edges;
use super::neighbourhood::Neighbourhood;
use super::silence::Silence;
use super::sources::Sources;
use super::{Retry, WrongUrl};

/// How a device reaches its cluster. Its syncs share it, on any thread.
pub struct Network {
    pub(super) retry: Retry,
    pub(super) platform: Platform,
    pub(super) silence: Silence,
    pub(super) edges: Mutex<Edges>,
    pub(super) sources: Mutex<Sources>,
    /// Since a sync last ended, a reply or a large request has been cut short, or a request has been
    /// refused as too large. So all is sent and asked for in small pieces.
    pub(super) is_dropping: AtomicBool,
    /// The link went down in a part of a pack that has a large record, since a sync last ended. What came
    /// of a part is of no use at another edge, so downloads come in replies, whose remnants are.
    pub(super) shuns_packs: AtomicBool,
    /// What has arrived of the last reply that was cut.
    pub(super) remnant: Mutex<Remnant>,
    /// Counts the attempts. They take turns, since two at once would only fetch the same pieces twice.
    pub(super) turns: AtomicU64,
    pub(super) rng: Mutex<SmallRng>,
}

/// What a device may reach by plain HTTP.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Platform {
    /// Packs, from any edge.
    #[default]
    Native,
    /// Only an edge on its own machine, but that for everything: a page cannot trust a cluster's own CA.
    Browser,
}

impl Network {
    /// The first sync starts at the first of `edges`. Devices with different `seed`s do not act in step.
    pub fn new(
        edges: Vec<String>,
        retry: Retry,
        platform: Platform,
        seed: u64,
    ) -> Result<Self, WrongUrl> {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (sources, is_dropping, shuns_packs, remnant, turns) = Default::default();
        Ok(Self {
            retry,
            platform,
            silence: Silence::new(retry.silence),
            edges: Mutex::new(Edges::new(edges, platform, rng.random())?),
            sources,
            is_dropping,
            shuns_packs,
            remnant,
            turns,
            rng: Mutex::new(rng),
        })
    }

    /// Has the device learn of edges, starting from what it has learned before.
    pub fn learn_from(&self, disk: &mut dyn Storage) {
        lock(&self.edges).learn(Neighbourhood::load(disk));
    }

    /// Replaces the edges that it was made with. The next sync starts at the first.
    pub fn set_edges(&self, edges: Vec<String>) -> Result<(), WrongUrl> {
        lock(&self.edges).configure(edges)
    }
}

/// Locks despite an earlier panic, which may have been in the application's own closure.
pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
