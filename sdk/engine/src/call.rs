//! What JavaScript asks. `sdk/javascript/src/calls.ts` has the same types.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_device::sync::{Retry, Schedule};
use driftwood_device::{Error, Operation as Resolved, read};
use driftwood_flow::{App, Key, TallyOp, Value};
use serde::Deserialize;

use crate::browser::Arrival;
use crate::values::{self, Given};

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Call {
    /// The relations of this SQL file. It needs no device.
    Describe(String),
    Open(Box<Options>),
    Close,
    Sync,
    Subscribe(String),
    Unsubscribe(String),
    Write(Vec<Write>),
    /// A write that is answered with the row.
    InsertRow(Write),
    Undelivered(u64),
    Discard(u64),
    Rows(Query),
    Select(Select),
    Count(String),
    Value(Query),
    Listen(String),
    Poll(u64),
    Unlisten(u64),
    Status,
    SetToken(String),
    SetEdges(Vec<String>),
    Today,
    SetUtcOffset(i32),
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
#[cfg_attr(target_family = "wasm", allow(dead_code, reason = "some are only Node's"))]
pub struct Options {
    pub app: String,
    pub edges: Vec<String>,
    pub token: String,
    pub role: Option<String>,
    pub learns_edges: Option<bool>,
    pub disk_bytes_max: Option<u64>,
    pub sync_interval_ms: u64,
    pub patience_ms: Option<u64>,
    pub folder: Option<String>,
    pub witness_folder: Option<String>,
    pub ca: Option<String>,
    pub proxy: Option<String>,
    #[serde(default)]
    pub arrival: Arrival,
}

#[derive(Deserialize)]
pub struct Write {
    operation: Operation,
    pub variable: String,
    key: Vec<Given>,
    number: Option<Given>,
    #[serde(default)]
    columns: BTreeMap<String, Given>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
enum Operation {
    Add,
    Insert,
    Remove,
    Offer,
    InsertRow,
    UpdateRow,
    DeleteRow,
}

#[derive(Deserialize)]
pub struct Query {
    pub name: String,
    key: Vec<Given>,
    after: Option<BTreeMap<String, Given>>,
    limit: Option<u64>,
}

/// A one-off query.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Select {
    pub sql: String,
    parameters: Vec<Given>,
    /// Whether it is being waited for.
    pub is_threshold: bool,
}

impl Select {
    pub fn parameters<S>(&self) -> Result<Vec<Value>, Error<S>> {
        self.parameters
            .iter()
            .map(values::parameter)
            .collect::<Result<_, _>>()
            .map_err(Error::Config)
    }
}

impl Call {
    pub fn parse<S>(json: &[u8]) -> Result<Self, Error<S>> {
        let wrong = |cause| Error::Config(format!("an argument does not fit: {cause}"));
        serde_json::from_slice(json).map_err(wrong)
    }
}

pub fn compile<S>(sql: &str) -> Result<App, Error<S>> {
    App::from_sql(sql).map_err(|error| Error::Config(format!("in the SQL file: {error}")))
}

impl Options {
    pub fn retry(&self) -> Retry {
        let patience = self.patience_ms.map(Duration::from_millis);
        Retry { patience: patience.unwrap_or(Retry::default().patience), ..Retry::default() }
    }

    pub fn schedule(&self, seed: u64) -> Schedule {
        Schedule::new(Duration::from_millis(self.sync_interval_ms), self.retry(), seed)
    }
}

impl Write {
    pub fn resolve<S>(&self, app: &App) -> Result<Resolved, Error<S>> {
        let (name, relation) = (self.variable.clone(), &app[read::relation(app, &self.variable)?]);
        let (key, columns) =
            (values::key(relation, &self.key)?, values::columns(relation, &self.columns)?);
        let number = || values::integer(self.number.as_ref().unwrap_or(&Given::Null));
        let op = match self.operation {
            Operation::InsertRow => return Ok(Resolved::Insert(name, columns)),
            Operation::UpdateRow => return Ok(Resolved::Update(name, key, columns)),
            Operation::DeleteRow => return Ok(Resolved::Delete(name, key)),
            Operation::Add => TallyOp::Add(number().map_err(Error::Config)?),
            Operation::Insert => TallyOp::Insert,
            Operation::Remove => TallyOp::Remove,
            Operation::Offer => TallyOp::Offer(number().map_err(Error::Config)?),
        };
        Ok(Resolved::Tally(name, key, op))
    }
}

impl Query {
    pub fn key<S>(&self, app: &App) -> Result<Key, Error<S>> {
        values::key(&app[read::relation(app, &self.name)?], &self.key)
    }

    /// The row after which to go on. Its leading columns are enough.
    pub fn after<S>(&self, app: &App) -> Result<Option<Key>, Error<S>> {
        let Some(row) = &self.after else { return Ok(None) };
        let relation = &app[read::relation(app, &self.name)?];
        let leading = Vec::from_iter(relation.columns.iter().map_while(|it| row.get(&it.name)));
        if leading.is_empty() || leading.len() < row.len() {
            return Err(Error::WrongPlace(self.name.clone()));
        }
        values::key(relation, leading).map(Some)
    }

    pub fn limit(&self) -> usize {
        self.limit.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX)
    }
}
