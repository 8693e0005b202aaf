//! The catalog and the changes that every engine is given, and the plain answer to each.
//!
//! Draws follow `workloads/README.md`, and the seed fixes all of them. Unlike a workload's plan, this
//! keeps no payloads and no changes, which would count as the engine's memory.

use rand::{RngExt as _, SeedableRng as _, rngs::SmallRng, seq::SliceRandom as _};
use rand_distr::Zipf;
use serde::{Deserialize, Serialize};

/// The size of a payload.
const PAYLOAD_BYTES: usize = 200;
/// The distinct counters in a batch: about what a phone's 5,000 impressions touch.
const BATCH_COUNTERS: usize = 2_200;

const ACTIVE_SHARE: f64 = 0.8;
const REACH_CAP_SHARE: f64 = 0.05;
const CONTRACT_SKEW: f64 = 0.7;
const CAMPAIGN_SKEW: f64 = 1.0;

/// The state of the catalog and the counters. Ids are positions.
pub struct Scenario {
    /// Fixes every draw.
    pub seed: u64,
    /// Whether each contract is active.
    pub active: Vec<bool>,
    /// The campaigns.
    pub campaigns: Vec<Campaign>,
    counts: Vec<u64>,
    traffic: Traffic,
    rng: SmallRng,
}

/// A campaign, without its payload.
#[derive(Clone, Copy)]
pub struct Campaign {
    /// Its contract.
    pub contract: u32,
    /// Its cap.
    pub cap: i64,
}

/// A kind of change.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// Impressions on [`BATCH_COUNTERS`] campaigns.
    Batch,
    /// A contract, drawn evenly, goes on or off.
    Toggle,
    /// A cap is doubled or halved.
    Cap,
    /// The contract with the most campaigns goes on or off.
    LargestToggle,
}

/// What is played, in order. Batches come first, so that edits meet campaigns that are capped.
pub const PHASES: [(Kind, usize); 4] =
    [(Kind::Batch, 500), (Kind::Toggle, 2_000), (Kind::Cap, 1_000), (Kind::LargestToggle, 20)];

/// One change, with all that either engine needs to know of it.
pub enum Change {
    /// New impressions.
    Batch(Vec<Impressions>),
    /// A contract's new state.
    Toggle { contract: u32, active: bool },
    /// A campaign's new cap.
    Cap { id: u32, before: Campaign, cap: i64 },
}

/// New impressions of one campaign.
#[derive(Clone, Copy)]
pub struct Impressions {
    /// The campaign.
    pub id: u32,
    /// How many are new.
    pub added: u64,
    /// How many it has now.
    pub total: u64,
}

impl Change {
    /// How many counters it raises for the first time.
    pub fn new_counters(&self) -> usize {
        let Self::Batch(batch) = self else { return 0 };
        batch.iter().filter(|new| new.added == new.total).count()
    }
}

/// Stands for a list of ads, whatever its order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// The number of ads.
    pub len: i64,
    sum: i64,
}

impl Digest {
    /// Adds an ad `times` times, or takes it away if that is negative.
    pub fn add(&mut self, id: u32, payload: &[u8], times: i64) {
        self.add_hash(
            xxhash_rust::xxh3::xxh3_64_with_seed(payload, id.into()).cast_signed(),
            times,
        );
    }

    fn add_hash(&mut self, hash: i64, times: i64) {
        self.len += times;
        self.sum = self.sum.wrapping_add(hash.wrapping_mul(times));
    }
}

impl Scenario {
    /// A catalog of this many campaigns, before any impression. Impressions fall on one
    /// campaign in `one_in`.
    pub fn new(seed: u64, campaigns: u32, one_in: u32) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let active: Vec<_> =
            (0..contracts_for(campaigns)).map(|_| rng.random_bool(ACTIVE_SHARE)).collect();
        let contracts: Vec<_> =
            (0..campaigns).map(|_| draw_contract(&mut rng, active.len())).collect();
        let mut ranked: Vec<_> =
            (0..campaigns).filter(|&id| active[contracts[id as usize] as usize]).collect();
        ranked.shuffle(&mut rng);
        ranked.truncate(ranked.len() / one_in as usize);
        let traffic = Traffic { ranked, rng: SmallRng::from_rng(&mut rng) };
        let final_counts = traffic.clone().final_counts(contracts.len());
        let campaigns: Vec<_> = (contracts.into_iter().zip(final_counts))
            .map(|(contract, count)| Campaign { contract, cap: draw_cap(&mut rng, count) })
            .collect();
        Self { seed, active, counts: vec![0; campaigns.len()], campaigns, traffic, rng }
    }

    /// A campaign's payload: random bytes.
    pub fn payload(&self, id: u32) -> [u8; PAYLOAD_BYTES] {
        SmallRng::seed_from_u64(self.seed.rotate_left(32) ^ u64::from(id)).random()
    }

    /// Draws a change and applies it.
    pub fn change(&mut self, kind: Kind) -> Change {
        match kind {
            Kind::Batch => {
                let batch = self.traffic.batch().into_iter().map(|(id, added)| {
                    self.counts[id as usize] += added;
                    Impressions { id, added, total: self.counts[id as usize] }
                });
                Change::Batch(batch.collect())
            }
            Kind::Toggle => {
                let contract = draw_toggle(&mut self.rng, &self.active);
                self.toggle(contract)
            }
            Kind::LargestToggle => self.toggle(0),
            Kind::Cap => {
                let id = self.rng.random_range(0..self.campaigns.len());
                let before = self.campaigns[id];
                let cap = edited_cap(before.cap, self.rng.random_ratio(35, 55));
                self.campaigns[id].cap = cap;
                Change::Cap { id: id as u32, before, cap }
            }
        }
    }

    fn toggle(&mut self, contract: u32) -> Change {
        let active = &mut self.active[contract as usize];
        *active = !*active;
        Change::Toggle { contract, active: *active }
    }

    /// The list at the start and after each change, each time from a pass over every campaign.
    pub fn recompute_every_list(mut self) -> Vec<Digest> {
        let hash = |id| {
            let mut alone = Digest::default();
            alone.add(id, &self.payload(id), 1);
            alone.sum
        };
        let hashes: Vec<_> = (0..self.campaigns.len() as u32).map(hash).collect();
        let mut lists = vec![self.recompute(&hashes)];
        for (kind, changes) in PHASES {
            for _ in 0..changes {
                self.change(kind);
                lists.push(self.recompute(&hashes));
            }
        }
        lists
    }

    fn recompute(&self, hashes: &[i64]) -> Digest {
        let mut list = Digest::default();
        for ((campaign, &count), &hash) in self.campaigns.iter().zip(&self.counts).zip(hashes) {
            let shown =
                self.active[campaign.contract as usize] & (count.cast_signed() < campaign.cap);
            list.add_hash(hash, shown.into());
        }
        list
    }
}

/// The number of contracts in a catalog of this many campaigns.
pub fn contracts_for(campaigns: u32) -> u32 {
    campaigns / 10 * 3
}

/// The contract of a new campaign. Contract 0 is the largest.
fn draw_contract(rng: &mut SmallRng, contracts: usize) -> u32 {
    draw_rank(rng, contracts, CONTRACT_SKEW) as u32
}

/// With even odds, an active contract or an inactive one.
fn draw_toggle(rng: &mut SmallRng, active: &[bool]) -> u32 {
    let wanted = rng.random_bool(0.5);
    // Bounded, since a small catalog can run out of one kind.
    let draws = (0..100).map(|_| rng.random_range(0..active.len()));
    draws.into_iter().find(|&contract| active[contract] == wanted).unwrap_or(0) as u32
}

/// The cap of a campaign that will end with this many impressions.
fn draw_cap(rng: &mut SmallRng, final_count: u64) -> i64 {
    if final_count > 0 && rng.random_bool(REACH_CAP_SHARE) {
        ((final_count as f64 * rng.random_range(0.1..0.9)) as i64).max(1)
    } else {
        4 * final_count.cast_signed() + 1000
    }
}

/// A cap, doubled or halved.
fn edited_cap(cap: i64, raised: bool) -> i64 {
    (if raised { cap * 2 } else { cap / 2 }).clamp(1, 1 << 50)
}

fn draw_rank(rng: &mut SmallRng, ranks: usize, skew: f64) -> usize {
    rng.sample(Zipf::new(ranks as f64, skew).expect("there is at least one rank")) as usize - 1
}

/// Impressions, over the campaigns whose contract started active.
#[derive(Clone)]
struct Traffic {
    ranked: Vec<u32>,
    rng: SmallRng,
}

impl Traffic {
    /// Impressions by campaign, in no order that would help either engine.
    fn batch(&mut self) -> Vec<(u32, u64)> {
        let mut added = std::collections::BTreeMap::new();
        while added.len() < BATCH_COUNTERS.min(self.ranked.len() / 4) {
            let rank = draw_rank(&mut self.rng, self.ranked.len(), CAMPAIGN_SKEW);
            *added.entry(self.ranked[rank]).or_default() += 1;
        }
        let mut batch: Vec<_> = added.into_iter().collect();
        batch.shuffle(&mut self.rng);
        batch
    }

    fn final_counts(mut self, campaigns: usize) -> Vec<u64> {
        let mut counts = vec![0; campaigns];
        let batches = PHASES.iter().filter(|(kind, _)| *kind == Kind::Batch).map(|(_, n)| n).sum();
        for (id, added) in (0..batches).flat_map(|_: usize| self.batch()) {
            counts[id as usize] += added;
        }
        counts
    }
}
