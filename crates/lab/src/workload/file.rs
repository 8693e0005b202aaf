//! The workload file: every key, its default, and the values that it may take.

use std::{collections::BTreeSet, path::Path};

use serde::Deserialize;

use super::FaultKind;

/// A parsed and checked workload file. `workloads/README.md` says what each key means.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Workload {
    pub(super) seed: u64,
    pub(super) duration_s: f64,
    pub(super) edges: usize,
    pub(super) catalog: Catalog,
    pub(super) traffic: Traffic,
    pub(super) targeting: Option<Targeting>,
    #[serde(rename = "cohort")]
    pub(super) cohorts: Vec<Cohort>,
    pub(super) edits: Vec<EditStream>,
    #[serde(rename = "fault")]
    pub(super) faults: Vec<Fault>,
}

/// Why a workload cannot be played.
#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    /// The file cannot be read.
    #[error("cannot read the workload: {0}")]
    Read(#[from] std::io::Error),
    /// It is not TOML, or has an unknown key or a value of the wrong type.
    #[error("{0}workloads/README.md lists the keys")]
    Syntax(#[from] toml::de::Error),
    /// A value is out of range.
    #[error("`{key}` must be {expected}")]
    Value {
        /// The key, with the table that it is in.
        key: String,
        /// What it may be.
        expected: &'static str,
    },
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Catalog {
    pub campaigns: u32,
    pub contracts: u32,
    pub active: f64,
    pub contract_skew: f64,
    pub payload_bytes: usize,
    pub reach_cap: f64,
    pub history_edits_per_h: f64,
    pub history_edges: usize,
    pub history_restart: bool,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Traffic {
    pub campaign_skew: f64,
    pub edge_skew: f64,
    pub hot_set: usize,
    pub shift_every_s: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Targeting {
    pub games: u32,
    pub held: f64,
    pub phone_skew: f64,
    pub size_skew: f64,
    pub table: bool,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Cohort {
    pub name: Option<String>,
    pub phones: u32,
    pub arrival: Arrival,
    pub start_s: f64,
    pub window_s: Option<f64>,
    pub offline_h: [f64; 2],
    pub impressions: f64,
    pub every_s: f64,
    pub repeat_impressions: f64,
    pub sigma: f64,
    pub distinct: usize,
    pub roam: f64,
    pub lose_reply: f64,
    pub cut_reply: f64,
    pub restored: f64,
    pub fresh: f64,
    pub past_syncs: u8,
    pub down_kbit_s: Option<[f64; 2]>,
    pub rtt_ms: [f64; 2],
    pub cut_every_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Arrival {
    Uniform,
    Ramp,
    Burst,
    Waves,
    Steady,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct EditStream {
    pub per_s: f64,
    pub at_once: usize,
    pub start_s: f64,
    pub window_s: Option<f64>,
    pub at_edges: usize,
    pub skew: f64,
    pub conflict: f64,
    pub mix: Mix,
}

/// The weight of each kind of edit. One that the file leaves out weighs 0.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Mix {
    add: f64,
    remove: f64,
    readd: f64,
    raise_cap: f64,
    lower_cap: f64,
    toggle_contract: f64,
    r#move: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum EditKind {
    Add,
    Remove,
    Readd,
    RaiseCap,
    LowerCap,
    ToggleContract,
    Move,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Fault {
    pub kind: FaultKind,
    pub at_s: f64,
    pub for_s: f64,
    pub every_s: f64,
    pub on: Vec<usize>,
    pub share: f64,
    pub sides: usize,
    pub amount: Option<f64>,
}

impl Workload {
    /// Reads and checks a file.
    pub fn read(path: &Path) -> Result<Self, WorkloadError> {
        Self::parse(&driftwood_text::read(path)?)
    }

    /// Parses and checks the text of a file.
    pub fn parse(text: &str) -> Result<Self, WorkloadError> {
        let workload: Self = toml::from_str(text)?;
        workload.check()?;
        Ok(workload)
    }

    /// Each cohort's label in reports.
    pub(super) fn cohort_names(&self) -> impl Iterator<Item = String> {
        let cohorts = self.cohorts.iter().enumerate();
        cohorts.map(|(index, cohort)| cohort.name.clone().unwrap_or_else(|| index.to_string()))
    }

    fn check(&self) -> Result<(), WorkloadError> {
        let top = Table(String::new());
        top.amounts([("duration_s", self.duration_s)])?;
        top.require("edges", self.edges > 0, "at least 1")?;
        let names: BTreeSet<_> = self.cohort_names().collect();
        top.require("cohort.name", names.len() == self.cohorts.len(), "different in each cohort")?;
        self.catalog.check(&Table("catalog.".into()))?;
        self.traffic.check(&Table("traffic.".into()))?;
        self.targeting.iter().try_for_each(|it| it.check(&Table("targeting.".into())))?;
        for (index, cohort) in self.cohorts.iter().enumerate() {
            cohort.check(&Table(format!("cohort[{index}].")))?;
        }
        for (index, stream) in self.edits.iter().enumerate() {
            stream.check(&Table(format!("edits[{index}].")))?;
        }
        for (index, fault) in self.faults.iter().enumerate() {
            fault.check(&Table(format!("fault[{index}].")))?;
        }
        Ok(())
    }
}

impl Catalog {
    fn check(&self, table: &Table) -> Result<(), WorkloadError> {
        table.require("contracts", self.contracts > 0, "at least 1")?;
        table.shares([("active", self.active), ("reach_cap", self.reach_cap)])?;
        table.amounts([
            ("contract_skew", self.contract_skew),
            ("history_edits_per_h", self.history_edits_per_h),
        ])
    }
}

impl Traffic {
    fn check(&self, table: &Table) -> Result<(), WorkloadError> {
        table.amounts([
            ("campaign_skew", self.campaign_skew),
            ("edge_skew", self.edge_skew),
            ("shift_every_s", self.shift_every_s),
        ])
    }
}

impl Targeting {
    fn check(&self, table: &Table) -> Result<(), WorkloadError> {
        table.require("games", self.games > 0, "at least 1")?;
        table.shares([("held", self.held)])?;
        table.amounts([("phone_skew", self.phone_skew), ("size_skew", self.size_skew)])
    }
}

impl Cohort {
    fn check(&self, table: &Table) -> Result<(), WorkloadError> {
        table.amounts([
            ("start_s", self.start_s),
            ("window_s", self.window_s.unwrap_or(0.0)),
            ("impressions", self.impressions),
            ("every_s", self.every_s),
            ("repeat_impressions", self.repeat_impressions),
            ("sigma", self.sigma),
            ("cut_every_s", self.cut_every_s),
        ])?;
        table.shares([
            ("roam", self.roam),
            ("lose_reply", self.lose_reply),
            ("cut_reply", self.cut_reply),
            ("restored", self.restored),
            ("fresh", self.fresh),
        ])?;
        table.require("past_syncs", self.past_syncs > 0, "at least 1; use `fresh` for none")?;
        table.range("offline_h", self.offline_h)?;
        table.range("rtt_ms", self.rtt_ms)?;
        table.require("rtt_ms", self.rtt_ms[1] <= 60_000.0, "at most 60000")?;
        if let Some(rates) = self.down_kbit_s {
            table.range("down_kbit_s", rates)?;
            table.require("down_kbit_s", rates[0] >= 1.0, "at least 1")?;
        }
        let has_rate = self.arrival != Arrival::Steady || self.every_s > 0.0;
        table.require("every_s", has_rate, "above 0 when arrival is \"steady\"")
    }
}

impl EditStream {
    fn check(&self, table: &Table) -> Result<(), WorkloadError> {
        table.amounts([
            ("per_s", self.per_s),
            ("start_s", self.start_s),
            ("window_s", self.window_s.unwrap_or(0.0)),
            ("skew", self.skew),
        ])?;
        table.shares([("conflict", self.conflict)])?;
        let weights = self.mix.weights().map(|(_, weight)| weight);
        table.amounts(weights.map(|weight| ("mix", weight)))?;
        table.require("mix", weights.iter().any(|&weight| weight > 0.0), "above 0 for some kind")
    }
}

impl Mix {
    pub fn weights(&self) -> [(EditKind, f64); 7] {
        [
            (EditKind::Add, self.add),
            (EditKind::Remove, self.remove),
            (EditKind::Readd, self.readd),
            (EditKind::RaiseCap, self.raise_cap),
            (EditKind::LowerCap, self.lower_cap),
            (EditKind::ToggleContract, self.toggle_contract),
            (EditKind::Move, self.r#move),
        ]
    }
}

impl Fault {
    /// `amount`, or the default for the kind.
    pub fn amount(&self) -> f64 {
        self.amount.unwrap_or(self.kind.default_amount())
    }

    fn check(&self, table: &Table) -> Result<(), WorkloadError> {
        table.amounts([("at_s", self.at_s), ("for_s", self.for_s), ("every_s", self.every_s)])?;
        table.shares([("share", self.share)])?;
        table.require("on", self.share > 0.0 || !self.on.is_empty(), "at least one edge")?;
        let sides_max = if self.kind == FaultKind::Partition { 32 } else { 1 };
        let has_sides = (1..=sides_max).contains(&self.sides);
        table.require("sides", has_sides, "from 1 to 32, and left out except for a partition")?;
        let amount = self.amount();
        match self.kind {
            FaultKind::ClockSkew => table.require("amount", amount.is_finite(), "a number"),
            FaultKind::PacketLoss | FaultKind::PacketDuplicate => {
                table.shares([("amount", amount)])
            }
            FaultKind::OldDisk | FaultKind::PacketDelay => table.amounts([("amount", amount)]),
            _ => table.require("amount", self.amount.is_none(), "left out for this kind"),
        }
    }
}

/// A table of the file, as the prefix that names its keys in errors.
struct Table(String);

impl Table {
    fn require(&self, key: &str, holds: bool, expected: &'static str) -> Result<(), WorkloadError> {
        let error = || WorkloadError::Value { key: format!("{}{key}", self.0), expected };
        holds.then_some(()).ok_or_else(error)
    }

    fn amounts<const N: usize>(&self, keys: [(&str, f64); N]) -> Result<(), WorkloadError> {
        keys.into_iter().try_for_each(|(key, value)| {
            self.require(key, value.is_finite() && value >= 0.0, "a number, 0 or more")
        })
    }

    fn range(&self, key: &str, [low, high]: [f64; 2]) -> Result<(), WorkloadError> {
        self.amounts([(key, low), (key, high)])?;
        self.require(key, low <= high, "[low, high], in that order")
    }

    fn shares<const N: usize>(&self, keys: [(&str, f64); N]) -> Result<(), WorkloadError> {
        keys.into_iter().try_for_each(|(key, value)| {
            self.require(key, (0.0..=1.0).contains(&value), "a share, from 0 to 1")
        })
    }
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            seed: 1,
            duration_s: 60.0,
            edges: 5,
            catalog: Catalog::default(),
            traffic: Traffic::default(),
            targeting: None,
            cohorts: Vec::new(),
            edits: Vec::new(),
            faults: Vec::new(),
        }
    }
}

impl Default for Catalog {
    fn default() -> Self {
        Self {
            campaigns: 40_000,
            contracts: 12_000,
            active: 0.8,
            contract_skew: 0.7,
            payload_bytes: 200,
            reach_cap: 0.05,
            history_edits_per_h: 500.0,
            history_edges: 1,
            history_restart: false,
        }
    }
}

impl Default for Traffic {
    fn default() -> Self {
        Self { campaign_skew: 1.0, edge_skew: 0.5, hot_set: 100, shift_every_s: 0.0 }
    }
}

impl Default for Targeting {
    fn default() -> Self {
        Self { games: 10_000, held: 0.05, phone_skew: 1.0, size_skew: 0.5, table: false }
    }
}

impl Default for Cohort {
    fn default() -> Self {
        Self {
            name: None,
            phones: 1000,
            arrival: Arrival::Uniform,
            start_s: 0.0,
            window_s: None,
            offline_h: [72.0, 72.0],
            impressions: 5000.0,
            every_s: 0.0,
            repeat_impressions: 10.0,
            sigma: 0.0,
            distinct: 0,
            roam: 0.0,
            lose_reply: 0.0,
            cut_reply: 0.0,
            restored: 0.0,
            fresh: 0.0,
            past_syncs: 1,
            down_kbit_s: None,
            rtt_ms: [0.0, 0.0],
            cut_every_s: 0.0,
        }
    }
}

impl Default for EditStream {
    fn default() -> Self {
        let mix = Mix {
            add: 10.0,
            remove: 15.0,
            readd: 5.0,
            raise_cap: 35.0,
            lower_cap: 20.0,
            toggle_contract: 10.0,
            r#move: 5.0,
        };
        Self {
            per_s: 1.0,
            at_once: 0,
            start_s: 0.0,
            window_s: None,
            at_edges: 3,
            skew: 0.0,
            conflict: 0.0,
            mix,
        }
    }
}

impl Default for Fault {
    fn default() -> Self {
        Self {
            kind: FaultKind::Kill,
            at_s: 0.0,
            for_s: 10.0,
            every_s: 0.0,
            on: vec![0],
            share: 0.0,
            sides: 1,
            amount: None,
        }
    }
}
