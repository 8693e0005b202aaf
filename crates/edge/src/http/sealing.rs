//! Routes for a ledger whose disks were all lost. `driftwood ledger` speaks them.

use std::collections::BTreeMap;

use axum::{
    Extension, Json,
    body::Body,
    extract::{RawQuery, State},
};
use driftwood_flow::App;
use driftwood_lattice::{Lattice, Level};
use driftwood_protocol::{
    Caller, Cell, CellInDoubt, LedgerId, Request, Response, Testimony, WriterId,
};
use serde::Deserialize;

use super::{
    Pinned, Shared,
    auth::{require_administrator, require_operator},
    body,
};
use crate::{
    api::{Doubts, KeyInDoubt, SealRequest, WriterInDoubt, value_to_json},
    failure::Failure,
};

const REQUEST_BYTES_MAX: usize = 1024;

/// Seal a ledger that this edge keeps, for good
///
/// Needs the role `administrator`. It may be repeated. `driftwood ledger seal` also checks the other
/// keepers first, and then gives them a new ledger.
#[utoipa::path(
    post, path = "/v1/ledgers/seal", tag = "operate", request_body = SealRequest,
    responses((status = OK, description = "The charter with the seal, and how the edge stands", body = Object)),
)]
pub(super) async fn seal(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Json<Box<Testimony>>, Failure> {
    require_administrator(&caller)?;
    let (SealRequest { ledger, anyway }, _charge) =
        service.receive_json(body, REQUEST_BYTES_MAX).await?;
    let request = Request::Seal { ledger: LedgerId(ledger), anyway };
    let Response::Amended(testimony) = service.inbox.request(request).await? else {
        unreachable!("a seal is answered by Amended");
    };
    tracing::warn!(by = caller.subject(), ledger, anyway, "sealed a ledger");
    Ok(Json(testimony))
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct DoubtsQuery {
    /// A sealed ledger that this edge keeps.
    ledger: u16,
    /// The `next` of the page before.
    after: Option<String>,
}

/// The updates that a sealed ledger holds in doubt, by key and by writer
///
/// Needs the role `operator`.
#[utoipa::path(
    get, path = "/v1/ledgers/doubts", tag = "operate", params(DoubtsQuery),
    responses((status = OK, description = "A page", body = Doubts)),
)]
pub(super) async fn doubts(
    State(service): State<Pinned>,
    Extension(caller): Extension<Caller>,
    RawQuery(query): RawQuery,
) -> Result<Json<Doubts>, Failure> {
    require_operator(&caller)?;
    let DoubtsQuery { ledger, after } = body::query(query)?;
    let after = after.map(|hex| u128::from_str_radix(&hex, 16)).transpose();
    let after = after.map_err(|_| Failure::invalid("`after` must be the `next` of a page"))?;
    let request =
        Request::Doubts(LedgerId(ledger), after.map(|it| WriterId::from_bytes(it.to_be_bytes())));
    let Response::Doubts(page) = service.inbox.request(request).await? else {
        unreachable!("a question about doubts is answered by Doubts");
    };
    let writer = |&(id, updates): &(WriterId, _)| WriterInDoubt { writer: id.to_string(), updates };
    Ok(Json(Doubts {
        keys: keys(&service.app, page.cells),
        writers: page.writers.iter().map(writer).collect(),
        next: page.writers.last().filter(|_| page.has_more).map(|(id, _)| id.to_string()),
    }))
}

fn keys(app: &App, cells: Vec<CellInDoubt>) -> Vec<KeyInDoubt> {
    let mut levels = BTreeMap::<_, [Level; 2]>::new();
    for CellInDoubt { cell: Cell { tally, lane, key }, amount, missing_max } in cells {
        let [level, missing] = levels.entry((tally, key)).or_default();
        level.merge(&Level::in_lane(lane, amount));
        missing.merge(&Level::in_lane(lane, missing_max));
    }
    let describe = levels.into_iter().filter_map(|((tally, key), [level, missing])| {
        let relation = app.get(tally)?;
        Some(KeyInDoubt {
            variable: relation.name.clone(),
            key: key.iter().map(value_to_json).collect(),
            value: value_to_json(&relation.tally_kind()?.value(level)),
            missing_max: value_to_json(&relation.tally_kind()?.value(missing)),
        })
    });
    describe.collect()
}
