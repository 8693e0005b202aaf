//! The plan of a run.
//!
//! Invariant: the file, seed, scale and edge count fix every draw; replies change none.
//! Cost: the catalog and its edits are kept. Phones and batches are drawn when asked for.

use std::ops::Range;

use rand::Rng;

use super::{
    Campaign, CampaignId, PayloadId, PhoneId, PlannedEdit, PlannedFault, PlannedLink, PlannedPhone,
    PlannedSync, Targeting, Workload, WorkloadError,
    draws::{draws, share_rounded_up},
    edits::Timeline,
    faults,
    traffic::{Traffic, first_cap},
};

/// Everything that will be asked of the system in one run.
#[derive(Debug)]
pub struct Plan {
    /// With the overrides applied.
    workload: Workload,
    timeline: Timeline,
    traffic: Traffic,
    targeting: Option<Targeting>,
    cohorts: Vec<Range<PhoneId>>,
    first_caps: Vec<u64>,
    /// Every payload, end to end.
    payloads: Vec<u8>,
    stretch: f64,
}

/// What the command line may change about a workload.
#[derive(Clone, Copy, Debug, Default)]
pub struct Overrides {
    /// The number of edges, whatever the scale.
    pub edges: Option<usize>,
    /// The factor on phones and edges.
    pub scale: Option<f64>,
    /// The seed.
    pub seed: Option<u64>,
}

impl Plan {
    /// Draws the plan. That draws every phone once.
    pub fn new(workload: &Workload, overrides: Overrides) -> Result<Self, WorkloadError> {
        Self::with_caps(workload, overrides, None)
    }

    /// The same, but it draws no phone if it is given this plan's [first caps](Self::first_caps).
    pub fn with_caps(
        workload: &Workload,
        overrides: Overrides,
        caps: Option<Vec<u64>>,
    ) -> Result<Self, WorkloadError> {
        let workload = overrides.apply(workload.clone())?;
        let number = |first: &mut PhoneId, phones| {
            *first += phones;
            Some(*first - phones..*first)
        };
        let cohorts: Vec<_> = workload.cohorts.iter().map(|c| c.phones).scan(0, number).collect();

        let uncapped = Timeline::draw(&workload, &|_| 1);
        let traffic = Traffic::new(uncapped.ranks.clone(), workload.traffic.campaign_skew);
        let (first_caps, payloads, stretch) = (Vec::new(), Vec::new(), 1.0);
        let targeting = workload
            .targeting
            .map(|it| Targeting::draw(it, workload.seed, uncapped.campaign_count));
        let mut plan = Self {
            workload,
            timeline: uncapped,
            traffic,
            targeting,
            cohorts,
            first_caps,
            payloads,
            stretch,
        };
        plan.first_caps = caps.unwrap_or_else(|| plan.draw_caps());
        plan.timeline = Timeline::draw(&plan.workload, &|id| plan.first_caps[id as usize]);
        plan.payloads = vec![0; plan.payload_count() * plan.workload.catalog.payload_bytes];
        draws(plan.seed(), "payloads", 0).fill_bytes(&mut plan.payloads);
        Ok(plan)
    }

    /// The same plan, to be played so many times slower. No draw changes.
    pub fn stretched(self, stretch: f64) -> Result<Self, WorkloadError> {
        let error = WorkloadError::Value { key: "--stretch".into(), expected: "from 0.01 to 1000" };
        (0.01..=1000.0).contains(&stretch).then_some(Self { stretch, ..self }).ok_or(error)
    }

    /// How many real seconds each second of the load takes. All times here are before stretching.
    pub fn stretch(&self) -> f64 {
        self.stretch
    }

    /// The cap with which each campaign is added. They follow from all the phones' batches.
    pub fn first_caps(&self) -> &[u64] {
        &self.first_caps
    }

    fn draw_caps(&self) -> Vec<u64> {
        let syncs =
            self.phones().flat_map(|it| it.earlier.into_iter().chain(it.history).chain(it.syncs));
        let batches = syncs.map(|sync| (sync.due_s, sync.impressions));
        let expected = self.traffic.expected_counts(self.campaign_count(), batches);
        let draws = &mut draws(self.seed(), "caps", 0);
        let reach_cap = self.workload.catalog.reach_cap;
        expected.into_iter().map(|count| first_cap(draws, count, reach_cap)).collect()
    }

    /// The seed in force.
    pub fn seed(&self) -> u64 {
        self.workload.seed
    }

    /// The number of edges.
    pub fn edges(&self) -> usize {
        self.workload.edges
    }

    /// The length of the load.
    pub fn duration_s(&self) -> f64 {
        self.workload.duration_s
    }

    /// When in the history every edge is restarted: half-way through its last day.
    pub fn history_restart_s(&self) -> Option<f64> {
        self.workload.catalog.history_restart.then_some(-12.0 * 3600.0)
    }

    /// Whether each contract is active at the start of the history.
    pub fn contracts(&self) -> &[bool] {
        &self.timeline.contracts
    }

    /// The campaigns at the start of the history.
    pub fn campaigns(&self) -> &[Campaign] {
        &self.timeline.campaigns
    }

    /// The games, if each phone holds only the campaigns of its own.
    pub fn targeting(&self) -> Option<&Targeting> {
        self.targeting.as_ref()
    }

    /// The number of campaigns that ever exist.
    pub fn campaign_count(&self) -> usize {
        self.timeline.campaign_count
    }

    /// The number of payloads that ever exist.
    pub fn payload_count(&self) -> usize {
        self.timeline.payload_count as usize
    }

    /// A payload's bytes.
    pub fn payload(&self, id: PayloadId) -> &[u8] {
        let size = self.workload.catalog.payload_bytes;
        &self.payloads[id as usize * size..][..size]
    }

    /// The edits of the history, and those of the load, each in order of time.
    pub fn edits(&self) -> (&[PlannedEdit], &[PlannedEdit]) {
        let edits = &self.timeline.edits;
        edits.split_at(edits.partition_point(|edit| edit.due_s < 0.0))
    }

    /// Every occurrence of every fault, in order of time.
    pub fn faults(&self) -> Vec<PlannedFault> {
        faults::plan(&self.workload)
    }

    /// Each cohort's name and phones.
    pub fn cohorts(&self) -> impl Iterator<Item = (String, Range<PhoneId>)> {
        self.workload.cohort_names().zip(self.cohorts.iter().cloned())
    }

    /// The number of phones.
    pub fn phone_count(&self) -> PhoneId {
        self.cohorts.last().map_or(0, |phones| phones.end)
    }

    /// Every phone, in order.
    pub fn phones(&self) -> impl Iterator<Item = PlannedPhone> {
        (0..self.phone_count()).map(|id| self.phone(id))
    }

    /// One phone.
    pub fn phone(&self, id: PhoneId) -> PlannedPhone {
        PlannedPhone::draw(&self.workload, id, self.cohort_of(id))
    }

    /// A phone's home, for less than it takes to draw the phone.
    pub fn home_of(&self, id: PhoneId) -> usize {
        PlannedPhone::draw_home(&self.workload, id).0
    }

    /// The campaign of each impression that a sync hands over, in the order shown.
    pub fn batch(&self, sync: &PlannedSync) -> Vec<CampaignId> {
        if sync.impressions == 0 {
            return Vec::new();
        }
        let draws = &mut draws(self.seed(), "batch", sync.name());
        let distinct = self.workload.cohorts[self.cohort_of(sync.phone)].distinct;
        self.traffic.draw(draws, sync.due_s, sync.impressions as usize, distinct)
    }

    /// The link of a sync of the load, if its cohort has one.
    pub fn link(&self, sync: &PlannedSync) -> Option<PlannedLink> {
        let cohort = &self.workload.cohorts[self.cohort_of(sync.phone)];
        PlannedLink::draw(cohort, &mut draws(self.seed(), "link", sync.name()))
    }

    /// Whether a phone's syncs have links.
    pub fn has_link(&self, phone: PhoneId) -> bool {
        self.link(&PlannedSync::empty(phone, 1, 0)).is_some()
    }

    /// The place in the file of a phone's cohort.
    pub fn cohort_of(&self, phone: PhoneId) -> usize {
        self.cohorts.partition_point(|phones| phones.end <= phone)
    }
}

impl Overrides {
    fn apply(self, mut workload: Workload) -> Result<Workload, WorkloadError> {
        let refuse = |key: &str, expected| Err(WorkloadError::Value { key: key.into(), expected });
        let scale = self.scale.unwrap_or(1.0);
        let phones: f64 = workload.cohorts.iter().map(|cohort| f64::from(cohort.phones)).sum();
        if !(scale > 0.0 && phones * scale < 1e9) {
            return refuse("--scale", "above 0, and give fewer than a billion phones");
        }
        if scale > 1.0 && self.edges.is_none() {
            return refuse("--scale", "at most 1, unless --edges is given");
        }
        if self.edges == Some(0) {
            return refuse("--edges", "at least 1");
        }
        let scaled_edges = (workload.edges as f64 * scale).round() as usize;
        workload.edges = self.edges.unwrap_or(scaled_edges.max(workload.edges.min(5)));
        workload.seed = self.seed.unwrap_or(workload.seed);
        for cohort in &mut workload.cohorts {
            cohort.phones = share_rounded_up(cohort.phones as usize, scale) as u32;
        }
        Ok(workload)
    }
}
