//! Where a history's randomness comes from.
//!
//! Nothing shares a generator. Each action, fault and message gets a new one, which depends only on
//! the seed, its [`Source`] and its place there. So a change to the protocol that sends one more
//! message leaves a seed's faults, its workload and the fates of the other messages as they were.

use std::{
    collections::HashMap,
    hash::{Hash, Hasher},
};

use driftwood_protocol::{EdgeId, Millis};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{network::Route, world::World};

pub(super) type Rng = Xoshiro256PlusPlus;

/// Something that draws at random.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Source {
    /// The script, or the ending of a kind of history.
    Plot,
    Workload,
    Faults,
    Absences,
    Upgrades,
    Changes,
    Administrator(u64),
    /// What an operator does on getting an answer.
    Operators,
    /// The entropy that an edge starts with.
    EdgeStart(EdgeId),
    PhoneStart(usize),
    /// A phone's clock, its link and the cache, as it takes a reply or a part of a pack.
    Download(usize),
    /// How long an edge lets arrivals gather, and what it sends before a crash.
    Turn(EdgeId),
    Link(Route),
    /// Between an edge and its clients.
    ClientLink(EdgeId),
    Aims,
    Silences,
    Export,
    Slowdowns,
}

pub(super) struct Dice {
    seed: u64,
    places: HashMap<Source, Place>,
}

/// How many generators a source has taken since a moment.
#[derive(Default, Hash)]
struct Place {
    since: Millis,
    taken: u64,
}

/// Collects what a value's `Hash` writes, since std's hashers may change with the compiler.
struct Seeder(u64);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self { seed, places: HashMap::new() }
    }

    pub fn next(&mut self, source: Source, now: Millis) -> Rng {
        let place = self.places.entry(source).or_default();
        // Messages are numbered within their millisecond, or one more would shift all later ones.
        let is_timed = matches!(source, Source::Turn(_) | Source::Link(_) | Source::ClientLink(_));
        if is_timed && place.since != now {
            *place = Place { since: now, taken: 0 };
        }
        place.taken += 1;
        let mut seeder = Seeder(self.seed);
        (source, &*place).hash(&mut seeder);
        Rng::seed_from_u64(seeder.finish())
    }
}

impl Hasher for Seeder {
    fn write(&mut self, bytes: &[u8]) {
        self.0 = xxh3_64_with_seed(bytes, self.0);
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

impl World {
    pub fn rng_of(&mut self, source: Source) -> Rng {
        self.dice.next(source, self.now)
    }

    /// Does `work` with the next generator of `source` as [`World::rng`].
    pub fn drawing_from<T>(&mut self, source: Source, work: impl FnOnce(&mut Self) -> T) -> T {
        let rng = self.rng_of(source);
        self.with_rng(rng, work)
    }

    /// Does `work` at the cost of one draw, however many it makes.
    pub fn drawing_apart<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let rng = Rng::seed_from_u64(self.rng.random());
        self.with_rng(rng, work)
    }

    fn with_rng<T>(&mut self, rng: Rng, work: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::replace(&mut self.rng, rng);
        let result = work(self);
        self.rng = outer;
        result
    }
}
