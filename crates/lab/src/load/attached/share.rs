//! Which machine plays what.
//!
//! Invariant: it follows from the [`Terms`] alone, so a history names a sync or a write by its
//! place in its share, and the share of a machine that was destroyed is still known.

use serde::{Deserialize, Serialize};

use crate::{
    load::model::{List, Tables},
    workload::{Campaign, Change, Overrides, PhoneId, Plan, PlannedEdit, PlannedSync, Workload},
};

/// What all the machines of a run are told alike.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    /// The text of the workload file.
    pub workload: String,
    /// The cluster's id.
    pub cluster: u64,
    /// How many edges the cluster has.
    pub edges: usize,
    /// How many machines play.
    pub machines: usize,
    /// The factor on phones.
    pub scale: Option<f64>,
    /// In place of the file's seed.
    pub seed: Option<u64>,
    /// Nothing starts after this time, if it is before the workload's end.
    pub stop_s: Option<f64>,
}

/// What one machine plays: the phones whose homes are its edges, and the edits at those edges.
#[derive(Default)]
pub struct Share {
    pub edges: Vec<usize>,
    /// In order of time.
    pub syncs: Vec<PlannedSync>,
    /// In order of time. The edits of each are due together, at one edge.
    pub writes: Vec<Vec<PlannedEdit>>,
}

impl Terms {
    /// Draws the plan.
    pub fn plan(&self) -> anyhow::Result<Plan> {
        self.plan_with_caps(None)
    }

    pub(super) fn plan_with_caps(&self, caps: Option<Vec<u64>>) -> anyhow::Result<Plan> {
        let overrides = Overrides { edges: Some(self.edges), scale: self.scale, seed: self.seed };
        Ok(Plan::with_caps(&Workload::parse(&self.workload)?, overrides, caps)?)
    }

    pub(super) fn duration_s(&self, plan: &Plan) -> f64 {
        plan.duration_s().min(self.stop_s.unwrap_or(f64::INFINITY))
    }

    /// Edges are dealt out in turn, so that neighbours are on different machines.
    pub(super) fn machine_of(&self, edge: usize) -> usize {
        edge % self.machines
    }

    /// Every machine's share. It has the syncs of these `phones` only, which must be in order.
    pub(super) fn shares(&self, plan: &Plan, phones: impl Iterator<Item = PhoneId>) -> Vec<Share> {
        let mut shares = Vec::from_iter((0..self.machines).map(|_| Share::default()));
        let duration_s = self.duration_s(plan);
        (0..self.edges).for_each(|edge| shares[self.machine_of(edge)].edges.push(edge));
        for phone in phones.map(|id| plan.phone(id)) {
            let due = phone.syncs.iter().filter(|sync| sync.due_s <= duration_s);
            shares[self.machine_of(phone.home)].syncs.extend(due);
        }
        shares.iter_mut().for_each(|it| it.syncs.sort_by(|a, b| a.due_s.total_cmp(&b.due_s)));
        let writes = plan.edits().1.chunk_by(|a, b| (a.due_s, a.edge) == (b.due_s, b.edge));
        for write in writes.filter(|write| write[0].due_s <= duration_s) {
            shares[self.machine_of(write[0].edge)].writes.push(write.to_vec());
        }
        shares
    }
}

/// The tables that the catalog and then these edits, made one after another, must leave.
pub fn tables_after(plan: &Plan, edits: &[PlannedEdit]) -> Tables {
    let mut campaigns = Vec::from_iter(plan.campaigns().iter().copied().map(Some));
    campaigns.resize(plan.campaign_count(), None);
    let mut contracts = Vec::from_iter(plan.contracts().iter().copied().map(Some));
    for edit in edits {
        let mut change = |id: u32, row: &dyn Fn(Option<Campaign>) -> Option<Campaign>| {
            campaigns[id as usize] = row(campaigns[id as usize]);
        };
        match edit.change {
            Change::Insert(id, row) => change(id, &|_| Some(row)),
            Change::Remove(id) => change(id, &|_| None),
            Change::SetCap(id, cap) => change(id, &|row| Some(Campaign { cap, ..row? })),
            Change::Move(id, contract) => change(id, &|row| Some(Campaign { contract, ..row? })),
            Change::SetActive(id, active) => contracts[id as usize] = Some(active),
        }
    }
    Tables { campaigns, contracts, counts: vec![0; plan.campaign_count()] }
}

/// The list when the load starts.
pub fn first_list(plan: &Plan) -> List {
    tables_after(plan, plan.edits().0).list()
}
