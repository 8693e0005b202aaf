//! Phones and operators, at the rates and with the skews of `workloads/pinecrest.toml`.
//!
//! Each sync is a new writer's, and takes its updates from a pool that was drawn beforehand.

use anyhow::Context;
use bytes::Bytes;
use driftwood_flow::{Edit, Key, RelationId, Replica, Row};
use driftwood_lattice::Lane;
use driftwood_protocol::{
    Caller, Cell, Check, Claims, Durability, EdgeId, Mark, Request, SyncRequest, Update, Updates,
    Upload, VersionId, Write,
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use rand_distr::{Distribution, weighted::WeightedAliasIndex};

use super::{
    cluster::{Cluster, STEP_MS},
    probes::{Probe, Probes},
};

/// Totals start where the full storm ends, as a larger number takes more bits.
const HISTORY_IMPRESSIONS: f64 = 20e9;
const EDGE_SKEW: f64 = 0.5;
const ROAM: f64 = 0.1;
const EDITING_EDGES: usize = 12;
const PAYLOAD: &[u8] = &[7; 200];
const ROWS_PER_WRITE: usize = 2000;

/// What the whole cluster is offered.
#[derive(Clone, Copy)]
pub struct Load {
    syncs_per_s: u64,
    is_storm: bool,
    edits_per_s: u64,
}

impl Load {
    pub const IDLE: Self = Self { syncs_per_s: 0, is_storm: false, edits_per_s: 0 };
    pub const EDITS: Self = Self { edits_per_s: 2, ..Self::IDLE };
    pub const PEAK: Self = Self { syncs_per_s: 5500, ..Self::EDITS };
    pub const STORM: Self = Self { syncs_per_s: 6700, is_storm: true, ..Self::EDITS };
    /// As in `workloads/scale/split-light.toml`.
    pub const LIGHT: Self = Self { syncs_per_s: 15, is_storm: true, edits_per_s: 1 };

    pub fn times(self, scale: f64) -> Self {
        Self { syncs_per_s: (self.syncs_per_s as f64 * scale) as u64, ..self }
    }
}

pub struct Clients {
    rng: StdRng,
    campaigns: RelationId,
    impressions: RelationId,
    /// Each campaign's share of the impressions, and each edge's of the phones.
    campaign_shares: Vec<f64>,
    edge_shares: Vec<f64>,
    by_edge_share: WeightedAliasIndex<f64>,
    small_batches: Vec<Bytes>,
    large_batches: Vec<Bytes>,
    /// How many of those are drawn. The small ones are a hundred times as many.
    pool_size: usize,
    /// All that has been written.
    impression_count: u64,
    row_count: usize,
    probe_count: usize,
}

impl Clients {
    const SMALL: usize = 10;
    const LARGE: usize = 5000;

    pub fn new(
        cluster: &Cluster,
        campaigns: usize,
        pool_size: usize,
        seed: u64,
    ) -> anyhow::Result<Self> {
        let mut rng = StdRng::seed_from_u64(seed);
        let find = |name| cluster.app.find(name).with_context(|| format!("there is no `{name}`"));
        let impressions = find("impressions")?;
        let campaign_shares = shares(campaigns, 1.0, &mut rng);
        let edge_shares = shares(cluster.layout.edge_count().into(), EDGE_SKEW, &mut rng);
        let mut clients = Self {
            small_batches: Vec::new(),
            large_batches: Vec::new(),
            pool_size,
            by_edge_share: WeightedAliasIndex::new(edge_shares.clone())?,
            campaigns: find("campaigns")?,
            impressions,
            campaign_shares,
            edge_shares,
            rng,
            impression_count: 0,
            row_count: 0,
            probe_count: 0,
        };
        clients.fill_pools().map(|()| clients)
    }

    fn fill_pools(&mut self) -> anyhow::Result<()> {
        let by_share = WeightedAliasIndex::new(self.campaign_shares.clone())?;
        let mut pool = |count, size| {
            let mut draw = || (by_share.sample(&mut self.rng), 1);
            Vec::from_iter((0..count).map(|_| pack(self.impressions, (0..size).map(|_| draw()))))
        };
        self.small_batches = pool(100 * self.pool_size, Self::SMALL);
        self.large_batches = pool(self.pool_size, Self::LARGE);
        Ok(())
    }

    /// Gives every campaign another's popularity, so that no rate is what it was.
    pub fn shift(&mut self) -> anyhow::Result<()> {
        self.campaign_shares.shuffle(&mut self.rng);
        self.fill_pools()
    }

    fn busiest_campaign(&self) -> usize {
        let shares = self.campaign_shares.iter().enumerate();
        shares.max_by(|a, b| a.1.total_cmp(b.1)).map_or(0, |(campaign, _)| campaign)
    }

    /// Adds one impression of the busiest campaign. Gives the way to read that campaign's count.
    pub fn add_one(
        &mut self,
        at: EdgeId,
        cluster: &mut Cluster,
    ) -> impl Fn(&Replica) -> u64 + use<> {
        let (tally, campaign) = (self.impressions, self.busiest_campaign());
        self.impression_count += 1;
        self.upload("phone", pack(tally, [(campaign, 1)]), at, at, cluster);
        move |replica| replica.level(tally, &key(campaign)).up
    }

    pub fn write_history(&mut self, rows: usize, cluster: &mut Cluster) {
        while self.row_count < rows {
            self.insert(ROWS_PER_WRITE.min(rows - self.row_count), EdgeId(0), cluster);
        }
        for (edge, edge_share) in (0..).map(EdgeId).zip(self.edge_shares.clone()) {
            let count = |share: &f64| (HISTORY_IMPRESSIONS * edge_share * share).ceil() as u64;
            let counts = Vec::from_iter(self.campaign_shares.iter().map(count).enumerate());
            for some in counts.chunks(Self::LARGE) {
                self.impression_count += some.iter().map(|(_, count)| count).sum::<u64>();
                self.upload(
                    "operator",
                    pack(self.impressions, some.iter().copied()),
                    edge,
                    edge,
                    cluster,
                );
            }
        }
    }

    /// Makes one step's requests. Those for an edge that is down are not made.
    pub fn offer(&mut self, load: Load, cluster: &mut Cluster, probes: &mut Probes) {
        let now = cluster.now;
        let due = |per_s: u64| per_s * (now + STEP_MS) / 1000 - per_s * now / 1000;
        for _ in 0..due(load.syncs_per_s) {
            let (pool, size) = match load.is_storm {
                true => (&self.large_batches, Self::LARGE),
                false => (&self.small_batches, Self::SMALL),
            };
            let updates = pool[self.rng.random_range(..pool.len())].clone();
            let home = self.draw_edge();
            let edge = if self.rng.random_bool(ROAM) { self.draw_edge() } else { home };
            if cluster.admits(edge) {
                self.impression_count += size as u64;
                self.upload("phone", updates, home, edge, cluster);
            }
        }
        for _ in 0..due(load.edits_per_s) {
            let step = self.edge_shares.len().div_ceil(EDITING_EDGES);
            let edge = EdgeId(self.draw_edge().0 / step as u16 * step as u16);
            if cluster.is_up(edge) {
                probes.follow(Probe::Edit(self.campaigns, key(self.row_count)), edge, now);
                self.insert(1, edge, cluster);
            }
        }
        for _ in 0..due(load.syncs_per_s.min(5)) {
            let (edge, campaign) =
                (self.draw_edge(), self.campaign_shares.len() + self.probe_count);
            if cluster.admits(edge) {
                probes.follow(Probe::Total(self.impressions, key(campaign)), edge, now);
                self.probe_count += 1;
                self.impression_count += 1;
                self.upload("phone", pack(self.impressions, [(campaign, 1)]), edge, edge, cluster);
            }
        }
    }

    /// Has a device claim a count that no edge has, which only roll calls of every edge can refute.
    pub fn claim_too_much(&self, at: EdgeId, cluster: &mut Cluster) {
        let totals = pack(self.impressions, [(0, 1 << 50)]);
        let claims = Claims { totals, ..Claims::default() };
        let check = Some(Box::new(Check { claims, ticket: None }));
        let request = SyncRequest { check, ..sync_request(Vec::new(), cluster) };
        cluster.ask(at, Request::Sync(Caller::new("claimant", "operator"), request));
    }

    /// Whether `replica` has every row and impression that was written, and no more.
    pub fn is_all_shown(&self, replica: &Replica) -> bool {
        let campaigns = 0..self.campaign_shares.len() + self.probe_count;
        let counts = campaigns.map(|campaign| replica.level(self.impressions, &key(campaign)).up);
        replica.read(self.campaigns).len() == self.row_count as u64
            && counts.sum::<u64>() == self.impression_count
    }

    fn draw_edge(&mut self) -> EdgeId {
        EdgeId(self.by_edge_share.sample(&mut self.rng) as u16)
    }

    fn upload(
        &mut self,
        role: &str,
        updates: Bytes,
        home: EdgeId,
        at: EdgeId,
        cluster: &mut Cluster,
    ) {
        let ledger = cluster.layout.ledgers_of(home).next().expect("each edge keeps a ledger");
        let nonce: u64 = self.rng.random();
        let uploads = vec![Upload { ledger, nonce, base: Mark::default(), updates, withdrawn: 0 }];
        let request = sync_request(uploads, cluster);
        let caller = Caller::new(&nonce.to_string(), role);
        cluster.ask(at, Request::Sync(caller, request));
    }

    fn insert(&mut self, count: usize, at: EdgeId, cluster: &mut Cluster) {
        let insert = |id: usize| {
            let row = Row::new([(id as i64).into(), 0.into(), 1000.into(), PAYLOAD.into()]);
            Write::Table(Edit::Insert { table: self.campaigns, row })
        };
        let writes = (self.row_count..self.row_count + count).map(insert).collect();
        self.row_count += count;
        let caller = Caller::new("operator", "operator");
        cluster.ask(at, Request::Write(caller, writes, Durability::Safe));
    }
}

fn sync_request(uploads: Vec<Upload>, cluster: &Cluster) -> SyncRequest {
    let version = VersionId::first(&cluster.app);
    SyncRequest {
        sdk: Default::default(),
        version,
        uploads,
        downloads: Vec::new(),
        unreflected: Vec::new(),
        check: None,
        takes_packs: false,
        relay: Default::default(),
        saved_under: None,
    }
}

/// Zipf's shares, in a random order.
fn shares(count: usize, skew: f64, rng: &mut StdRng) -> Vec<f64> {
    let mut weights = Vec::from_iter((1..=count).map(|rank| (rank as f64).powf(-skew)));
    let sum: f64 = weights.iter().sum();
    weights.shuffle(rng);
    weights.into_iter().map(|weight| weight / sum).collect()
}

fn key(campaign: usize) -> Key {
    Key::from(campaign as i64)
}

fn pack(tally: RelationId, amounts: impl IntoIterator<Item = (usize, u64)>) -> Bytes {
    let update =
        |(id, amount)| Update { cell: Cell { tally, lane: Lane::Up, key: key(id) }, amount };
    Updates::pack(&Vec::from_iter(amounts.into_iter().map(update))).encode()
}
