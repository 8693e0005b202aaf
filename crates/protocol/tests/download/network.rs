//! Pinecrest's edges, and a history drawn as `workloads/README.md` says for `storm.toml`.

use std::sync::{Arc, LazyLock};

use driftwood_flow::{App, Author, Edit, RelationId, Value};
use driftwood_lattice::Level;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::world::{self, Edge, delete, insert, update};

pub static CONTRACTS: LazyLock<RelationId> = LazyLock::new(|| id("contracts"));
pub static CAMPAIGNS: LazyLock<RelationId> = LazyLock::new(|| id("campaigns"));
pub static IMPRESSIONS: LazyLock<RelationId> = LazyLock::new(|| id("impressions"));
pub static ADS: LazyLock<RelationId> = LazyLock::new(|| id("ads"));
pub const EDITS_PER_HOUR: usize = 500;

fn id(name: &str) -> RelationId {
    world::pinecrest().find(name).unwrap()
}

/// Edges that hear of each edit at once, and what the operators know.
pub struct Network {
    random: StdRng,
    pub edges: [Edge; 3],
    pub authors: [Author; 3],
    /// For each contract, the sum of the weights up to it.
    weights: Vec<f64>,
    /// The ids of the contracts that are off, and on.
    contracts: [Vec<i64>; 2],
    /// The ids of the campaigns that are removed, and present.
    campaigns: [Vec<i64>; 2],
    /// Each campaign's contract, cap and count.
    terms: Vec<(i64, i64, u64)>,
}

impl Network {
    /// With a `share` of the catalog: 1 is all, 20 a twentieth.
    pub fn new(seed: u64, share: i32) -> Self {
        Self::running(&world::pinecrest(), seed, share)
    }

    /// The same, for an `app` that adds views to Pinecrest's.
    pub fn running(app: &Arc<App>, seed: u64, share: i32) -> Self {
        let weights = (1..=12_000 / share).scan(0.0, |sum, rank| {
            *sum += f64::from(rank).powf(-0.7);
            Some(*sum)
        });
        let mut network = Self {
            random: StdRng::seed_from_u64(seed),
            edges: [1, 2, 3].map(|run| Edge::new(app, run)),
            authors: [1, 2, 3].map(Author::new),
            weights: weights.collect(),
            contracts: Default::default(),
            campaigns: Default::default(),
            terms: Vec::new(),
        };
        let mut edits: Vec<_> = (0..12_000 / share).map(|id| network.contract(id.into())).collect();
        edits.extend((0..40_000 / share).map(|_| network.add()));
        network.apply(0, &edits);
        network
    }

    /// Ten edits a step, each step at any edge.
    pub fn play(&mut self, edits: usize) {
        for _ in 0..edits / 10 {
            let edits = [(); 10].map(|()| self.draw_edit());
            let at = self.random.random_range(0..self.edges.len());
            self.apply(at, &edits);
        }
    }

    fn apply(&mut self, at: usize, edits: &[Edit]) {
        let delta = self.edges[at].replica.prepare(&mut self.authors[at], edits).unwrap();
        self.edges.iter_mut().for_each(|edge| edge.merge(&delta));
    }

    /// Takes some campaigns a quarter or more nearer to their caps.
    pub fn count_impressions(&mut self, campaigns: usize) {
        for _ in 0..campaigns {
            let id = self.pick_campaign();
            let (_, cap, count) = &mut self.terms[id as usize];
            *count += *cap as u64 * self.random.random_range(1..=4) / 4;
            let level = Level { up: *count, down: 0 };
            self.edges.iter_mut().for_each(|edge| edge.raise(*IMPRESSIONS, id.into(), level));
        }
    }

    /// Adds one to the counts of some campaigns, as any traffic does.
    pub fn count_traffic(&mut self, impressions: usize) {
        for _ in 0..impressions {
            let id = self.pick_campaign();
            self.terms[id as usize].2 += 1;
            let level = Level { up: self.terms[id as usize].2, down: 0 };
            self.edges.iter_mut().for_each(|edge| edge.raise(*IMPRESSIONS, id.into(), level));
        }
    }

    /// The ids of the campaigns that exist.
    pub fn campaigns(&self) -> &[i64] {
        &self.campaigns[1]
    }

    fn draw_edit(&mut self) -> Edit {
        match self.random.random_range(0..100) {
            0..15 => delete(*CAMPAIGNS, turn(&mut self.campaigns, true, &mut self.random)),
            15..20 if !self.campaigns[0].is_empty() => {
                let id = turn(&mut self.campaigns, false, &mut self.random);
                self.insert_campaign(id)
            }
            15..30 => self.add(),
            30..65 => self.change_cap(|cap| cap * 2),
            65..85 => self.change_cap(|cap| (cap / 2).max(1)),
            85..95 => {
                let was_on = self.random.random();
                update(*CONTRACTS, turn(&mut self.contracts, was_on, &mut self.random), 1, !was_on)
            }
            _ => {
                let (id, contract) = (self.pick_campaign(), self.draw_contract());
                self.terms[id as usize].0 = contract;
                update(*CAMPAIGNS, id, 1, contract)
            }
        }
    }

    fn contract(&mut self, id: i64) -> Edit {
        let active = self.random.random_bool(0.8);
        self.contracts[usize::from(active)].push(id);
        insert(*CONTRACTS, [id.into(), active.into()])
    }

    fn add(&mut self) -> Edit {
        let id = self.terms.len() as i64;
        // 150 million impressions, shared by a skew of 1.
        let expected = 13_700_000 / self.random.random_range(1..=32_000);
        let contract = self.draw_contract();
        self.terms.push((contract, 4 * expected + 1000, 0));
        self.campaigns[1].push(id);
        self.insert_campaign(id)
    }

    fn insert_campaign(&mut self, id: i64) -> Edit {
        let (contract, cap, _) = self.terms[id as usize];
        let payload = [(); 200].map(|()| self.random.random());
        insert(*CAMPAIGNS, [id.into(), contract.into(), cap.into(), Value::from(&payload[..])])
    }

    fn change_cap(&mut self, change: fn(i64) -> i64) -> Edit {
        let id = self.pick_campaign();
        let cap = &mut self.terms[id as usize].1;
        *cap = change(*cap);
        update(*CAMPAIGNS, id, 2, *cap)
    }

    fn pick_campaign(&mut self) -> i64 {
        self.campaigns[1][self.random.random_range(0..self.campaigns[1].len())]
    }

    fn draw_contract(&mut self) -> i64 {
        let point = self.random.random::<f64>() * self.weights[self.weights.len() - 1];
        self.weights.partition_point(|&sum| sum < point) as i64
    }
}

/// Moves a random id from one side to the other.
fn turn(sides: &mut [Vec<i64>; 2], from: bool, random: &mut StdRng) -> i64 {
    let side = &mut sides[usize::from(from)];
    let id = side.swap_remove(random.random_range(0..side.len()));
    sides[usize::from(!from)].push(id);
    id
}
