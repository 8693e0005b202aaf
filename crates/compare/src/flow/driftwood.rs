//! Pinecrest's pipeline on a [`Replica`], from the application's own SQL file.
//!
//! A timed edit is validated, given its dots, merged and run through the graph.

use std::sync::Arc;

use anyhow::{Context as _, Result};
use driftwood_flow::{App, Author, Edit, Key, RelationId, Replica, Row, Value};

use super::{
    pipeline::Engine,
    scenario::{Campaign, Change, Digest, Scenario},
};

/// The application.
pub const APP_SQL: &str = include_str!("../../../../examples/pinecrest/app.sql");

/// A replica, and the one author who edits it.
pub struct Driftwood {
    /// The replica.
    pub replica: Replica,
    /// The view that is measured.
    pub view: RelationId,
    tables: Tables,
    author: Author,
    output: Vec<(Row, i64)>,
}

/// What a replica takes.
pub enum Input {
    Edits(Vec<Edit>),
    Levels(Vec<(u32, u64)>),
}

impl Driftwood {
    /// A replica that maintains `view`, and does not report its changes.
    pub fn new(sql: &str, view: &str) -> Result<Self> {
        let app = Arc::new(App::from_sql(sql)?);
        let (tables, view) = (Tables::of(&app)?, find(&app, view)?);
        let replica = Replica::new(app);
        Ok(Self { replica, tables, view, author: Author::new(0), output: Vec::new() })
    }

    /// A replica that reports how the list changes.
    pub fn watching() -> Result<Self> {
        let mut engine = Self::new(APP_SQL, "ads")?;
        engine.replica.watch(engine.view);
        Ok(engine)
    }

    /// A replica that also makes the list's deltas.
    pub fn publishing() -> Result<Self> {
        let mut engine = Self::watching()?;
        engine.replica.publish(engine.view);
        Ok(engine)
    }
}

impl Engine for Driftwood {
    type Input = Input;

    fn contracts(&mut self, scenario: &Scenario, ids: &[u32]) -> Input {
        let insert = |&id: &u32| self.tables.add_contract(id, scenario.active[id as usize]);
        Input::Edits(ids.iter().map(insert).collect())
    }

    fn campaigns(&mut self, scenario: &Scenario, ids: &[u32]) -> Input {
        let insert = |&id: &u32| {
            self.tables.add_campaign(id, scenario.campaigns[id as usize], &scenario.payload(id))
        };
        Input::Edits(ids.iter().map(insert).collect())
    }

    fn change(&mut self, _: &Scenario, change: Change) -> Input {
        match change {
            Change::Batch(batch) => {
                Input::Levels(batch.iter().map(|new| (new.id, new.total)).collect())
            }
            Change::Toggle { contract, active } => {
                Input::Edits(vec![self.tables.set_active(contract, active)])
            }
            Change::Cap { id, cap, .. } => Input::Edits(vec![self.tables.set_cap(id, cap)]),
        }
    }

    fn feed(&mut self, input: Input) -> Result<()> {
        match input {
            Input::Edits(edits) => {
                let delta = self.replica.prepare(&mut self.author, &edits)?;
                self.replica.merge(&delta);
            }
            Input::Levels(counts) => self.replica.raise_counts(self.tables.impressions, counts),
        }
        Ok(())
    }

    fn settle(&mut self) {
        for (_, changes) in self.replica.step().changes {
            self.output.extend(changes.removed().map(|row| (row, -1)));
            self.output.extend(changes.added().map(|row| (row, 1)));
        }
    }

    fn drain(&mut self, list: &mut Digest) {
        for (ad, times) in std::mem::take(&mut self.output) {
            add_ad(list, &ad, times);
        }
    }

    fn read(&self) -> Option<Digest> {
        let mut list = Digest::default();
        self.replica.read(self.view).iter().for_each(|ad| add_ad(&mut list, &ad, 1));
        Some(list)
    }
}

/// A malformed ad spoils the digest, and so counts as a wrong answer.
fn add_ad(list: &mut Digest, ad: &[Value], times: i64) {
    let id = ad[0].as_int().and_then(|id| id.try_into().ok()).unwrap_or(u32::MAX);
    list.add(id, ad[1].as_bytes().unwrap_or_default(), times);
}

/// Pinecrest's variables, and the edits of them.
#[derive(Clone, Copy)]
pub struct Tables {
    pub contracts: RelationId,
    pub campaigns: RelationId,
    pub impressions: RelationId,
}

impl Tables {
    pub fn of(app: &App) -> Result<Self> {
        Ok(Self {
            contracts: find(app, "contracts")?,
            campaigns: find(app, "campaigns")?,
            impressions: find(app, "impressions")?,
        })
    }

    pub fn add_contract(self, id: u32, active: bool) -> Edit {
        Edit::Insert { table: self.contracts, row: Row::new(contract_row(id, active)) }
    }

    pub fn set_active(self, id: u32, active: bool) -> Edit {
        Edit::Update { table: self.contracts, key: key(id), columns: vec![(1, active.into())] }
    }

    pub fn add_campaign(self, id: u32, campaign: Campaign, payload: &[u8]) -> Edit {
        Edit::Insert { table: self.campaigns, row: Row::new(campaign_row(id, campaign, payload)) }
    }

    pub fn set_contract(self, id: u32, contract: u32) -> Edit {
        Edit::Update { table: self.campaigns, key: key(id), columns: vec![(1, int(contract))] }
    }

    pub fn set_cap(self, id: u32, cap: i64) -> Edit {
        Edit::Update { table: self.campaigns, key: key(id), columns: vec![(2, cap.into())] }
    }

    pub fn remove_campaign(self, id: u32) -> Edit {
        Edit::Delete { table: self.campaigns, key: key(id) }
    }
}

/// A row of `contracts`.
pub fn contract_row(id: u32, active: bool) -> [Value; 2] {
    [int(id), active.into()]
}

/// A row of `campaigns`.
pub fn campaign_row(id: u32, campaign: Campaign, payload: &[u8]) -> [Value; 4] {
    [int(id), int(campaign.contract), campaign.cap.into(), payload.into()]
}

fn int(id: u32) -> Value {
    i64::from(id).into()
}

fn key(id: u32) -> Key {
    int(id).into()
}

fn find(app: &App, name: &str) -> Result<RelationId> {
    app.find(name).with_context(|| format!("the application has no `{name}`"))
}
