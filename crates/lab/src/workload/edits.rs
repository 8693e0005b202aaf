//! The catalog at the start, and every edit that operators will make to it.
//!
//! Invariant: targets and values come from the edits planned so far, never from reads, and no
//! target depends on a cap. So the plan can be drawn once without caps to learn the traffic, from
//! which the caps follow, and again with them.

use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom, index},
};
use serde::{Deserialize, Serialize};

use super::{
    Workload,
    draws::{Draws, draws, gap, other_than, skewed},
    file::{Cohort, EditKind, EditStream},
    traffic::Ranks,
};

/// A campaign's id. They run from 0 without gaps.
pub type CampaignId = u32;
/// A contract's id. They run from 0 without gaps.
pub type ContractId = u32;
/// Names one payload. Every add and re-add has its own.
pub type PayloadId = u32;

const CAP_MAX: u64 = 1 << 50;

/// A campaign's columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Campaign {
    /// The contract that it belongs to.
    pub contract: ContractId,
    /// The count at which it must stop being shown.
    pub cap: u64,
    /// What a phone shows.
    pub payload: PayloadId,
}

/// What an edit does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// Adds or re-adds a campaign.
    Insert(CampaignId, Campaign),
    /// Removes a campaign.
    Remove(CampaignId),
    /// Sets a campaign's cap.
    SetCap(CampaignId, u64),
    /// Moves a campaign to a contract.
    Move(CampaignId, ContractId),
    /// Turns a contract on or off.
    SetActive(ContractId, bool),
}

/// The row that an edit is to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Row {
    /// One of `campaigns`.
    Campaign(CampaignId),
    /// One of `contracts`.
    Contract(ContractId),
}

impl Change {
    /// The row that it changes.
    pub fn row(self) -> Row {
        match self {
            Self::SetActive(id, _) => Row::Contract(id),
            Self::Insert(id, _) | Self::Remove(id) | Self::SetCap(id, _) | Self::Move(id, _) => {
                Row::Campaign(id)
            }
        }
    }
}

/// An edit, with its time and place.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PlannedEdit {
    /// When it is due, in seconds from the start of the load; negative in the history.
    pub due_s: f64,
    /// The edge that it is sent to.
    pub edge: usize,
    /// What it does.
    pub change: Change,
}

/// The catalog through the whole run.
#[derive(Debug)]
pub(super) struct Timeline {
    /// Whether each contract starts active.
    pub contracts: Vec<bool>,
    /// The campaigns at the start.
    pub campaigns: Vec<Campaign>,
    /// In order of time.
    pub edits: Vec<PlannedEdit>,
    pub ranks: Ranks,
    /// The number of campaigns that ever exist.
    pub campaign_count: usize,
    /// The number of payloads that ever exist.
    pub payload_count: PayloadId,
}

impl Timeline {
    /// Draws the timeline in which each campaign starts with the cap that `first_cap` gives.
    pub fn draw(workload: &Workload, first_cap: &dyn Fn(CampaignId) -> u64) -> Self {
        let mut planner = Planner::new(workload, first_cap);
        let (contracts, campaigns) = (planner.contracts.clone(), planner.campaigns.clone());
        let streams = streams(workload);
        let shift_every_s = workload.traffic.shift_every_s;
        let shift_times = (1..).map(|n| f64::from(n) * shift_every_s);
        let shifts = shift_times.take_while(|&at_s| at_s > 0.0 && at_s <= workload.duration_s);

        let mut events: Vec<(f64, Option<&Stream>)> = shifts.map(|at_s| (at_s, None)).collect();
        for stream in &streams {
            events.extend(stream.times_s.iter().map(|&at_s| (at_s, Some(stream))));
        }
        events.sort_by(|a, b| a.0.total_cmp(&b.0));
        for (at_s, stream) in events {
            match stream {
                Some(stream) => planner.edit(at_s, stream),
                None => planner.shift(at_s),
            }
        }
        let Planner { edits, ranks, payload_count, campaigns: ever, .. } = planner;
        Self { contracts, campaigns, edits, ranks, campaign_count: ever.len(), payload_count }
    }
}

/// A stream of edits, with its times and edges drawn.
struct Stream {
    settings: EditStream,
    times_s: Vec<f64>,
    edges: Vec<usize>,
}

/// The history, which is played at the first edges, and the file's own streams.
fn streams(workload: &Workload) -> Vec<Stream> {
    let longest_s = |cohort: &Cohort| 3600.0 * cohort.offline_h[1] * f64::from(cohort.past_syncs);
    let history_s = workload.cohorts.iter().map(longest_s).fold(0.0, f64::max);
    let history = EditStream {
        per_s: workload.catalog.history_edits_per_h / 3600.0,
        start_s: -history_s,
        window_s: Some(history_s),
        at_edges: workload.catalog.history_edges,
        ..EditStream::default()
    };
    let draw = |(index, settings): (usize, &EditStream)| {
        let draws = &mut draws(workload.seed, "stream", index as u64);
        let end_s = settings.start_s + settings.window_s.unwrap_or(f64::INFINITY);
        let next = |at_s: &f64| Some(at_s + gap(draws, 1.0 / settings.per_s));
        let times_s = std::iter::successors(Some(settings.start_s), next).skip(1);
        let is_due = |&at_s: &f64| at_s < end_s.min(workload.duration_s);
        let times_s = match settings.at_once {
            0 => times_s.take_while(is_due).collect(),
            count => std::iter::repeat_n(settings.start_s, count).filter(is_due).collect(),
        };
        let all = workload.edges;
        let edges = match (index, settings.at_edges) {
            (_, 0) => (0..all).collect(),
            (0, some) => (0..some.min(all)).collect(),
            (_, some) => index::sample(draws, all, some.min(all)).into_vec(),
        };
        Stream { settings: settings.clone(), times_s, edges }
    };
    [&history].into_iter().chain(&workload.edits).enumerate().map(draw).collect()
}

/// The catalog as the edits planned so far leave it.
struct Planner<'a> {
    workload: &'a Workload,
    first_cap: &'a dyn Fn(CampaignId) -> u64,
    draws: Draws,
    contracts: Vec<bool>,
    /// Removed ones too, as they were when removed.
    campaigns: Vec<Campaign>,
    /// Campaigns that exist and that do not, by traffic rank.
    existing: Pools,
    /// Contracts that are active and that are not, by their size at the start.
    active: Pools,
    ranks: Ranks,
    payload_count: PayloadId,
    edits: Vec<PlannedEdit>,
}

impl<'a> Planner<'a> {
    fn new(workload: &'a Workload, first_cap: &'a dyn Fn(CampaignId) -> u64) -> Self {
        let catalog = &workload.catalog;
        let mut draws = draws(workload.seed, "catalog", 0);
        let contracts: Vec<_> =
            (0..catalog.contracts).map(|_| draws.random_bool(catalog.active)).collect();
        let campaign = |id| Campaign {
            contract: draw_contract(workload, &mut draws),
            cap: first_cap(id),
            payload: id,
        };
        let campaigns: Vec<_> = (0..catalog.campaigns).map(campaign).collect();

        let starts_active = |&id: &CampaignId| contracts[campaigns[id as usize].contract as usize];
        let mut ranked: Vec<_> = (0..catalog.campaigns).filter(starts_active).collect();
        ranked.shuffle(&mut draws);
        let mut existing = Pools::new(vec![true; campaigns.len()]);
        existing.rank(&ranked);

        let mut sizes = vec![0_u32; contracts.len()];
        campaigns.iter().for_each(|campaign| sizes[campaign.contract as usize] += 1);
        let mut by_size: Vec<_> = (0..catalog.contracts).collect();
        by_size.sort_by_key(|&id| std::cmp::Reverse(sizes[id as usize]));
        let mut active = Pools::new(contracts.clone());
        active.rank(&by_size);

        Self {
            workload,
            first_cap,
            draws,
            contracts,
            campaigns,
            existing,
            active,
            ranks: Ranks::new(ranked),
            payload_count: catalog.campaigns,
            edits: Vec::new(),
        }
    }

    fn shift(&mut self, at_s: f64) {
        self.ranks.shift(at_s, self.workload.traffic.hot_set, &mut self.draws);
        self.existing.rank(self.ranks.latest());
    }

    /// Plans one edit, and the one that conflicts with it, if any. Both start from the same state.
    fn edit(&mut self, due_s: f64, stream: &Stream) {
        let Stream { settings, edges, .. } = stream;
        let Some(kind) = self.draw_kind(settings, |_| true) else { return };
        let Some(target) = self.draw_target(kind, settings.skew) else { return };
        let Some(change) = self.change(kind, target) else { return };
        let place = self.draws.random_range(0..edges.len());
        let conflicts = self.draws.random_bool(settings.conflict) && edges.len() > 1;
        let rival = conflicts.then(|| self.rival(kind, target, settings)).flatten();

        if let Some(change) = rival {
            let edge = edges[other_than(&mut self.draws, edges.len(), place)];
            self.record(PlannedEdit { due_s, edge, change });
        }
        self.record(PlannedEdit { due_s, edge: edges[place], change });
    }

    fn rival(&mut self, first: EditKind, target: u32, settings: &EditStream) -> Option<Change> {
        use EditKind::*;
        let kind = match first {
            ToggleContract => {
                return Some(Change::SetActive(target, self.contracts[target as usize]));
            }
            Add | Readd => first,
            _ => self.draw_kind(settings, |kind| !matches!(kind, Add | Readd | ToggleContract))?,
        };
        self.change(kind, target)
    }

    fn draw_kind(&mut self, settings: &EditStream, fits: fn(EditKind) -> bool) -> Option<EditKind> {
        let weights = settings.mix.weights();
        let weight = |&(kind, weight): &(EditKind, f64)| if fits(kind) { weight } else { 0.0 };
        weights.choose_weighted(&mut self.draws, weight).ok().map(|&(kind, _)| kind)
    }

    fn draw_target(&mut self, kind: EditKind, skew: f64) -> Option<u32> {
        let draws = &mut self.draws;
        match kind {
            EditKind::Add => Some(self.campaigns.len() as CampaignId),
            EditKind::Readd => self.existing.draw(draws, false, skew),
            EditKind::ToggleContract => {
                let turn_off = draws.random_bool(0.5);
                self.active.draw(draws, turn_off, skew)
            }
            _ => self.existing.draw(draws, true, skew),
        }
    }

    fn change(&mut self, kind: EditKind, target: u32) -> Option<Change> {
        let now = self.campaigns.get(target as usize).copied();
        Some(match kind {
            EditKind::Add => {
                let contract = draw_contract(self.workload, &mut self.draws);
                let (cap, payload) = ((self.first_cap)(target), self.new_payload());
                Change::Insert(target, Campaign { contract, cap, payload })
            }
            EditKind::Readd => {
                Change::Insert(target, Campaign { payload: self.new_payload(), ..now? })
            }
            EditKind::Remove => Change::Remove(target),
            EditKind::RaiseCap => Change::SetCap(target, (now?.cap * 2).min(CAP_MAX)),
            EditKind::LowerCap => Change::SetCap(target, (now?.cap / 2).max(1)),
            EditKind::ToggleContract => Change::SetActive(target, !self.contracts[target as usize]),
            EditKind::Move => Change::Move(target, self.other_contract(now?.contract)?),
        })
    }

    fn other_contract(&mut self, not: ContractId) -> Option<ContractId> {
        // Bounded, because a steep skew, or a catalog of one contract, may never give another.
        let mut tries = (0..100).map(|_| draw_contract(self.workload, &mut self.draws));
        tries.find(|&contract| contract != not)
    }

    fn new_payload(&mut self) -> PayloadId {
        self.payload_count += 1;
        self.payload_count - 1
    }

    fn record(&mut self, edit: PlannedEdit) {
        match edit.change {
            Change::Insert(id, campaign) if id as usize == self.campaigns.len() => {
                self.campaigns.push(campaign);
                self.existing.push(self.ranks.latest().len());
                self.ranks.add(edit.due_s, id);
            }
            Change::Insert(id, campaign) => {
                self.campaigns[id as usize] = campaign;
                self.existing.set(id, true);
            }
            Change::Remove(id) => self.existing.set(id, false),
            Change::SetCap(id, cap) => self.campaigns[id as usize].cap = cap,
            Change::Move(id, contract) => self.campaigns[id as usize].contract = contract,
            Change::SetActive(id, active) => {
                self.contracts[id as usize] = active;
                self.active.set(id, active);
            }
        }
        self.edits.push(edit);
    }
}

fn draw_contract(workload: &Workload, draws: &mut Draws) -> ContractId {
    let catalog = &workload.catalog;
    skewed(draws, catalog.contracts as usize, catalog.contract_skew) as ContractId
}

/// Ids split by a yes or no, each side in order of rank, so that a target can be drawn by skew.
struct Pools {
    side: Vec<bool>,
    rank: Vec<usize>,
    /// (rank, id) for no and for yes.
    sorted: [Vec<(usize, u32)>; 2],
}

impl Pools {
    fn new(side: Vec<bool>) -> Self {
        Self { side, rank: Vec::new(), sorted: Default::default() }
    }

    /// Puts the ids in this order. Those left out come last.
    fn rank(&mut self, order: &[u32]) {
        self.rank = vec![usize::MAX; self.side.len()];
        order.iter().enumerate().for_each(|(rank, &id)| self.rank[id as usize] = rank);
        self.sorted = Default::default();
        for (id, (&side, &rank)) in (0..).zip(self.side.iter().zip(&self.rank)) {
            self.sorted[usize::from(side)].push((rank, id));
        }
        self.sorted.iter_mut().for_each(|pool| pool.sort_unstable());
    }

    /// Adds the next id, on the yes side.
    fn push(&mut self, rank: usize) {
        self.side.push(false);
        self.rank.push(rank);
        self.set(self.side.len() as u32 - 1, true);
    }

    fn set(&mut self, id: u32, side: bool) {
        let entry = (self.rank[id as usize], id);
        self.side[id as usize] = side;
        if let Ok(place) = self.sorted[usize::from(!side)].binary_search(&entry) {
            self.sorted[usize::from(!side)].remove(place);
        }
        if let Err(place) = self.sorted[usize::from(side)].binary_search(&entry) {
            self.sorted[usize::from(side)].insert(place, entry);
        }
    }

    fn draw(&self, draws: &mut Draws, side: bool, skew: f64) -> Option<u32> {
        let pool = &self.sorted[usize::from(side)];
        (!pool.is_empty()).then(|| pool[skewed(draws, pool.len(), skew)].1)
    }
}
