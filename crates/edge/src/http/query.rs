//! One-off queries. The core's thread only takes a snapshot of the rows that one reads; another compiles and answers it.
//!
//! Invariant: an edge works on one query at a time, and then rests for as long. So queries take at
//! most half of a core, and the memory of one.

use std::time::{Duration, Instant};

use axum::{Extension, Json, body::Body, extract::State};
use driftwood_flow::{QueryError, Value};
use driftwood_protocol::{Caller, ReadToken, Refusal};

use super::{Pinned, Shared, auth::claims_asked_for, body::SMALL_BYTES};
use crate::{
    api::{ErrorCode, QueryReply, QueryRequest, value_to_json},
    failure::Failure,
};

const TURN_WAIT_MAX: Duration = Duration::from_secs(5);

/// Answer a `SELECT`
///
/// It may name whatever the caller may read, and sees all of that at one moment.
#[utoipa::path(
    post, path = "/v1/query", tag = "read", request_body = QueryRequest,
    responses((status = OK, description = "The rows", body = QueryReply)),
)]
pub(super) async fn query(
    State(mut service): Shared,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Json<QueryReply>, Failure> {
    let (request, _charge): (QueryRequest, _) = service.receive_json(body, SMALL_BYTES).await?;
    let reached = service.reach(request.token.clone()).await?;
    let busy =
        || Failure::new(ErrorCode::Overloaded, "this edge is busy with other queries; try again");
    let turn = tokio::time::timeout(TURN_WAIT_MAX, service.query_turn.clone().lock_owned());
    let turn = turn.await.map_err(|_| busy())?;
    let (reply, replied) = tokio::sync::oneshot::channel();
    // A task of its own, so that a caller who hangs up does not end the turn while its work goes on.
    tokio::spawn(async move {
        let began = Instant::now();
        let attempt = |service: Pinned| service.answer(&caller, &request, reached.clone());
        _ = reply.send(service.refreshed().until_current(attempt).await);
        tokio::time::sleep(began.elapsed()).await;
        drop(turn);
    });
    replied.await.map_err(|_| busy())?.map(Json)
}

impl Pinned {
    async fn answer(
        self,
        caller: &Caller,
        request: &QueryRequest,
        mut token: Option<ReadToken>,
    ) -> Result<QueryReply, Failure> {
        let claims = claims_asked_for(caller, request.claims.clone())?;
        let parameters = request.parameters.iter().map(parameter).collect::<Result<Vec<_>, _>>()?;
        let (app, role, sql) = (self.app.clone(), caller.role.clone(), request.sql.clone());
        let query =
            aside(move || app.query(&sql, &parameters, |id| app.may_read(&role, id))).await??;
        for (relation, _) in query.reads() {
            self.find_readable(caller, &self.app[relation].name)?;
            self.inbox.await_index(&self.app, relation).await;
        }
        let columns = Vec::from_iter(query.columns().iter().map(|it| it.name.clone()));

        let (app, role, allows_stale) = (self.app.clone(), caller.role.clone(), request.stale);
        let gathered = self.inbox.read(move |committed| {
            let stale = committed.check_stale(allows_stale)?;
            for (relation, prefix) in query.reads() {
                committed.check_current(&app, relation, &role)?;
                committed.check_open(relation, &prefix)?;
                committed.open_for(&claims, relation)?;
                token = Some(committed.read_token(token.as_ref(), relation, &prefix));
            }
            let replica = committed.replica();
            let gathered = query.gather(replica.calendar(), |relation, _| {
                let rows = replica.read_for(&claims, relation);
                if rows.are_withheld() { Err(Failure::from(Refusal::Outdated)) } else { Ok(rows) }
            })?;
            Ok((
                gathered,
                token.unwrap_or_default(),
                stale,
                committed.is_current(),
                committed.misses_edges(),
            ))
        });
        let (gathered, token, stale, current, misses_edges) = gathered.await?;

        let token = self.keyring.keys().cipher.read_token(&token);
        let reply = aside(move || {
            let to_json = |row: &[Value]| {
                columns.iter().cloned().zip(row.iter().map(value_to_json)).collect()
            };
            let rows = gathered.answer()?.iter().map(|row| to_json(row)).collect();
            Ok(QueryReply { columns, rows, token, stale, current, misses_edges })
        });
        reply.await?
    }
}

async fn aside<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T, Failure> {
    let outcome = tokio::task::spawn_blocking(work).await;
    outcome.map_err(|_| Failure::new(ErrorCode::Unavailable, "the query was not finished"))
}

fn parameter(json: &serde_json::Value) -> Result<Value, Failure> {
    let value = match json {
        serde_json::Value::Null => Some(Value::Null),
        serde_json::Value::Bool(truth) => Some((*truth).into()),
        serde_json::Value::String(text) => Some(text.as_str().into()),
        _ if json.is_f64() => json.as_f64().map(Value::from),
        _ => json.as_i64().map(Value::from),
    };
    value.ok_or_else(|| {
        Failure::invalid("a parameter is null, a boolean, a number that fits 64 bits, or a string")
    })
}

impl From<QueryError> for Failure {
    fn from(error: QueryError) -> Self {
        match error {
            QueryError::MayNotRead(name) => Refusal::MayNotRead(name).into(),
            other => Self::invalid(other.to_string()),
        }
    }
}
