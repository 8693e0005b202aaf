//! The catalog's causal metadata, weighed against its data after many concurrent edits.
//!
//! Each writer has its own dots. Writers are spread over a few replicas, which hear of each other's
//! edits only between rounds, so edits at different replicas in one round are concurrent.
//!
//! *Data* is the values that a reader sees, encoded bare: no type tags, no row lengths. *Metadata*
//! is every other byte of the encoded catalog, rows that lost a conflict included.

use std::sync::Arc;

use anyhow::{Result, ensure};
use driftwood_flow::{App, Author, Catalog, Edit, Replica, Value};
use driftwood_lab::workload::{Change, Overrides, Plan, Workload};
use driftwood_lattice::Lattice as _;
use serde::{Deserialize, Serialize};

use super::{
    driftwood::{APP_SQL, Tables},
    scenario::{Campaign, contracts_for},
};

const WRITERS: usize = 300;
const REPLICAS: usize = 4;
const ROUND_EDITS: usize = 1_000;

/// What was measured.
#[derive(Serialize, Deserialize)]
pub struct Metadata {
    pub edits: u64,
    pub writers: usize,
    pub rows: u64,
    pub data_bytes: usize,
    pub metadata_bytes: usize,
}

/// Plays at least this many edits, and weighs the result. Fails if the replicas then differ.
pub fn run(seed: u64, campaigns: u32, edits: u64) -> Result<Metadata> {
    let plan = plan(seed, campaigns, edits)?;
    let app = Arc::new(App::from_sql(APP_SQL)?);
    let tables = Tables::of(&app)?;
    let mut cluster = Cluster::new(&app);
    for (id, &active) in (0..).zip(plan.contracts()) {
        cluster.edit(0, tables.add_contract(id, active));
    }
    for (id, &campaign) in (0..).zip(plan.campaigns()) {
        cluster.edit(0, edit(&plan, tables, Change::Insert(id, campaign)));
    }
    cluster.exchange();

    let mut accepted = 0;
    for round in plan.edits().1.chunks(ROUND_EDITS) {
        for planned in round {
            accepted += u64::from(cluster.edit(planned.edge, edit(&plan, tables, planned.change)));
        }
        cluster.exchange();
        if accepted >= edits {
            break;
        }
    }

    let replica = &cluster.sites[0].0;
    let agree = cluster.sites.iter().all(|(other, _)| other.catalog() == replica.catalog());
    ensure!(agree, "the replicas differ after every edit reached them all");
    let tables = [tables.contracts, tables.campaigns].map(|table| replica.read(table));
    let rows = tables.iter().flat_map(|table| table.iter());
    let data_bytes = rows.map(|row| row.iter().map(bare_bytes).sum::<usize>()).sum();
    Ok(Metadata {
        edits: accepted,
        writers: WRITERS,
        rows: tables.iter().map(|table| table.len()).sum(),
        data_bytes,
        metadata_bytes: postcard::to_stdvec(replica.catalog())?.len().saturating_sub(data_bytes),
    })
}

/// The default mix of edits, one in twenty with a rival, and some to spare for those refused.
fn plan(seed: u64, campaigns: u32, edits: u64) -> Result<Plan> {
    let workload = Workload::parse(&format!(
        "edges = {WRITERS}
         duration_s = {}
         catalog = {{ campaigns = {campaigns}, contracts = {} }}
         edits = [{{ per_s = 1100, at_edges = 0, conflict = 0.05 }}]",
        edits / 1_000 + 1,
        contracts_for(campaigns),
    ))?;
    Ok(Plan::new(&workload, Overrides { seed: Some(seed), ..Overrides::default() })?)
}

fn edit(plan: &Plan, tables: Tables, change: Change) -> Edit {
    match change {
        Change::Insert(id, new) => {
            let campaign = Campaign { contract: new.contract, cap: new.cap.cast_signed() };
            tables.add_campaign(id, campaign, plan.payload(new.payload))
        }
        Change::Remove(id) => tables.remove_campaign(id),
        Change::SetCap(id, cap) => tables.set_cap(id, cap.cast_signed()),
        Change::Move(id, contract) => tables.set_contract(id, contract),
        Change::SetActive(id, active) => tables.set_active(id, active),
    }
}

/// The size of a value without the byte that names its type.
fn bare_bytes(value: &Value) -> usize {
    postcard::to_stdvec(value).map_or(0, |bytes| bytes.len() - 1)
}

struct Cluster {
    /// Each replica, and what was written there in this round.
    sites: Vec<(Replica, Catalog)>,
    authors: Vec<Author>,
}

impl Cluster {
    fn new(app: &Arc<App>) -> Self {
        let site = |_| (Replica::inputs_only(Arc::clone(app)), Catalog::default());
        let authors = (1..=WRITERS as u128).map(Author::new).collect();
        Self { sites: (0..REPLICAS).map(site).collect(), authors }
    }

    /// Says whether the edit was accepted: its target may not have reached the writer's replica.
    fn edit(&mut self, writer: usize, edit: Edit) -> bool {
        let (replica, written) = &mut self.sites[writer % REPLICAS];
        let Ok(delta) = replica.prepare(&mut self.authors[writer], &[edit]) else { return false };
        replica.merge(&delta);
        written.merge(&delta);
        true
    }

    fn exchange(&mut self) {
        let round: Vec<_> = self.sites.iter_mut().map(|site| std::mem::take(&mut site.1)).collect();
        std::thread::scope(|scope| {
            for (replica, _) in &mut self.sites {
                scope.spawn(|| {
                    for written in &round {
                        replica.merge(written);
                    }
                    replica.step();
                });
            }
        });
    }
}
