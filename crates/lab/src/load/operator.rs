//! The operator: writes edits and reads tables, through the edges' JSON API.

use std::{sync::Arc, time::Duration};

use base64::{Engine, prelude::BASE64_STANDARD};
use driftwood_edge::api::{Durability, JsonRow, Page, ReadRequest, ReadTokenReply, WriteReply};
use hyper::body::Incoming;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Value as Json, json};

use super::{
    https::{Call, CallError, Connection, Https, Spares, broken},
    model::{List, Model, Tables, Wrong, by_id},
    targeting,
};
use crate::workload::{Campaign, CampaignId, Change, PayloadId, Plan};

/// An operator is more patient than a phone.
const SILENCE: Duration = Duration::from_secs(30);
/// The most connections to one edge that are kept open for the next call.
const IDLE_MAX: usize = 2;
const PAGE_ROWS: u32 = 10_000;

/// Calls any edge with an operator's token.
pub struct Operator {
    https: Arc<Https>,
    token: String,
    idle: Spares,
}

impl Operator {
    pub fn new(https: Arc<Https>, token: String, edges: usize) -> Self {
        Self { https, token, idle: Spares::new(edges, IDLE_MAX) }
    }

    pub async fn get<T: DeserializeOwned>(&self, edge: usize, path: &str) -> Result<T, CallError> {
        self.call(edge, Call { path, token: &self.token, body: None }).await
    }

    /// A long answer on a connection of its own, which must be kept while it is read.
    pub async fn follow(
        &self,
        edge: usize,
        path: &str,
    ) -> Result<(Connection, Incoming), CallError> {
        let mut connection = self.https.connect(edge, SILENCE, &Arc::default()).await?;
        let body = connection.stream(Call { path, token: &self.token, body: None }).await?;
        Ok((connection, body))
    }

    /// Sends the operations once.
    pub async fn write(
        &self,
        edge: usize,
        ops: Vec<Json>,
        wait: Durability,
    ) -> Result<WriteReply, CallError> {
        self.post(edge, "/v1/write", &json!({ "ops": ops, "wait": wait })).await
    }

    pub async fn read(&self, edge: usize, request: &ReadRequest) -> Result<Page, CallError> {
        self.post(edge, "/v1/read", request).await
    }

    /// A read token that stands for both of these.
    pub async fn join_tokens(&self, token: &str, also: &str) -> Result<String, CallError> {
        let request = json!({ "reads": [], "token": token, "also": also });
        Ok(self.post::<ReadTokenReply>(0, "/v1/read-token", &request).await?.token)
    }

    /// Every row of a relation.
    pub async fn rows(&self, edge: usize, relation: &str) -> Result<Vec<JsonRow>, CallError> {
        let (relation, limit) = (relation.to_owned(), Some(PAGE_ROWS));
        let mut request = ReadRequest { relation, limit, ..ReadRequest::default() };
        let mut rows = Vec::new();
        loop {
            let page = self.read(edge, &request).await?;
            rows.extend(page.rows);
            request.after = page.next;
            if request.after.is_none() {
                return Ok(rows);
            }
        }
    }

    async fn post<T: DeserializeOwned>(
        &self,
        edge: usize,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, CallError> {
        let body = Some(("application/json", serde_json::to_vec(body).map_err(broken)?.into()));
        self.call(edge, Call { path, token: &self.token, body }).await
    }

    async fn call<T: DeserializeOwned>(&self, edge: usize, call: Call<'_>) -> Result<T, CallError> {
        let mut connection = match self.idle.take(edge) {
            Some(connection) => connection,
            None => self.https.connect(edge, SILENCE, &Arc::default()).await?,
        };
        let body = connection.call(call).await?;
        self.idle.keep(edge, connection);
        serde_json::from_slice(&body).map_err(broken)
    }
}

/// The operation that makes a change.
pub fn operation(plan: &Plan, change: Change) -> Json {
    let update = |variable, id, set| json!({ "op": "update", "variable": variable, "key": [id], "set": set });
    match change {
        Change::Insert(id, Campaign { contract, cap, payload }) => {
            let payload = BASE64_STANDARD.encode(plan.payload(payload));
            let mut row = json!({ "id": id, "contract": contract, "cap": cap, "payload": payload });
            if let Some(games) = targeting::games_column(plan, id) {
                row["games"] = games.into();
            }
            json!({ "op": "insert", "variable": "campaigns", "row": row })
        }
        Change::Remove(id) => json!({ "op": "delete", "variable": "campaigns", "key": [id] }),
        Change::SetCap(id, cap) => update("campaigns", id, json!({ "cap": cap })),
        Change::Move(id, contract) => update("campaigns", id, json!({ "contract": contract })),
        Change::SetActive(id, active) => update("contracts", id, json!({ "active": active })),
    }
}

/// The operation that makes a contract.
pub fn new_contract(id: u32, active: bool) -> Json {
    json!({ "op": "insert", "variable": "contracts", "row": { "id": id, "active": active } })
}

/// A row of `ads`, or the same columns of a row of `campaigns`.
pub fn parse_ad(model: &Model, row: &JsonRow) -> Result<(CampaignId, PayloadId), Wrong> {
    let payload = column(row, "payload", |json| BASE64_STANDARD.decode(json.as_str()?).ok())?;
    Ok((model.campaign(column(row, "id", Json::as_i64)?)?, model.payload(&payload)?))
}

/// A row of `impressions`.
pub fn parse_count(model: &Model, row: &JsonRow) -> Result<(CampaignId, u64), Wrong> {
    let campaign = model.campaign(column(row, "campaign", Json::as_i64)?)?;
    Ok((campaign, column(row, "count", Json::as_u64)?))
}

/// Each campaign's counter, from all the rows of `impressions`.
pub fn parse_counts(plan: &Plan, model: &Model, rows: &[JsonRow]) -> Result<Vec<u64>, Wrong> {
    let counts = by_id(plan.campaign_count(), rows.iter().map(|row| parse_count(model, row)))?;
    Ok(counts.into_iter().map(Option::unwrap_or_default).collect())
}

pub fn parse_list(plan: &Plan, model: &Model, ads: &[JsonRow]) -> Result<List, Wrong> {
    List::of(plan, ads.iter().map(|row| parse_ad(model, row)))
}

pub fn parse_tables(
    plan: &Plan,
    model: &Model,
    [campaigns, contracts, impressions]: [&[JsonRow]; 3],
) -> Result<Tables, Wrong> {
    let id_in = |row, name| column(row, name, |json| u32::try_from(json.as_u64()?).ok());
    let campaign = |row| {
        let (id, payload) = parse_ad(model, row)?;
        let (contract, cap) = (id_in(row, "contract")?, column(row, "cap", Json::as_u64)?);
        Ok((id, Campaign { contract, cap, payload }))
    };
    let contract = |row| Ok((id_in(row, "id")?, column(row, "active", Json::as_bool)?));
    Ok(Tables {
        campaigns: by_id(plan.campaign_count(), campaigns.iter().map(campaign))?,
        contracts: by_id(plan.contracts().len(), contracts.iter().map(contract))?,
        counts: parse_counts(plan, model, impressions)?,
    })
}

fn column<T>(row: &JsonRow, name: &str, read: impl Fn(&Json) -> Option<T>) -> Result<T, Wrong> {
    row.get(name).and_then(read).ok_or_else(|| Wrong(format!("{row:?} has no proper `{name}`")))
}
