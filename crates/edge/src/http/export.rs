//! The routes that `driftwood export --to` speaks.

use std::cmp::Reverse;

use axum::{Extension, Json, body::Body, extract::State};
use bytes::Bytes;
use driftwood_protocol::{
    Caller, Refusal, Request, Response, Stage, WireError,
    export::{DrainRequest, RowsRequest},
};

use super::{Pinned, Shared, body};
use crate::{
    api::{ErrorCode, ExportSource},
    cluster::ADMINISTRATOR_ROLE,
    failure::Failure,
};

/// The edges to drain, and the SQL files
///
/// Needs the role `administrator`, or one that is granted `EXPORT`.
#[utoipa::path(
    get, path = "/v1/export", tag = "operate",
    responses((status = OK, description = "The cluster", body = ExportSource)),
)]
pub(super) async fn source(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
) -> Result<Json<ExportSource>, Failure> {
    require_exporter(&service, &caller)?;
    let charter = service.charter.borrow().clone();
    let edges =
        charter.roster.iter().filter(|it| charter.layout.stage(it.0) != Some(Stage::Retired));
    let mut versions = Vec::from_iter(charter.versions.standing());
    versions.sort_by_key(|version| Reverse(version.id()));
    Ok(Json(ExportSource {
        cluster: service.cluster,
        revision: charter.revision(),
        edges: edges.map(|(edge, member)| (edge.0, format!("https://{}", member.client))).collect(),
        files: versions.iter().map(|it| it.app.source().to_owned()).collect(),
    }))
}

/// Drop what has been exported, and get the next page of this edge's spool
///
/// Needs the role `administrator`, or one that is granted `EXPORT`. It may be repeated.
#[utoipa::path(
    post, path = "/v1/export", tag = "operate",
    request_body(description = "An encoded `DrainRequest`", content(("application/octet-stream"))),
    responses((status = OK, description = "An encoded `Page`", content(("application/octet-stream")))),
)]
pub(super) async fn drain(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Bytes, Failure> {
    let request = receive(&service, &caller, body, DrainRequest::decode).await?;
    let Response::Drained(page) = service.inbox.request(Request::Drain(request)).await? else {
        unreachable!("a drain is answered by Drained");
    };
    Ok(page.encode())
}

/// The next rows of an exported table that devices write, for a destination that takes over
///
/// Needs the role `administrator`, or one that is granted `EXPORT`. Only an edge that is current answers.
#[utoipa::path(
    post, path = "/v1/export/rows", tag = "operate",
    request_body(description = "An encoded `RowsRequest`", content(("application/octet-stream"))),
    responses((status = OK, description = "An encoded `RowsPage`", content(("application/octet-stream")))),
)]
pub(super) async fn rows(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Bytes, Failure> {
    let request = receive(&service, &caller, body, RowsRequest::decode).await?;
    let page = service.inbox.read(move |edge| {
        edge.check_stale(false)?;
        if request.keys.is_none() && !edge.is_current() {
            return Err(Failure::new(
                ErrorCode::CatchingUp,
                "this edge may lack rows; try another",
            ));
        }
        Ok(edge.rows_for_export(&request).ok_or(Refusal::UnknownRelation)?)
    });
    Ok(page.await?.encode())
}

/// An exporter's request. Its right may be revoked while the body comes.
async fn receive<T>(
    service: &Pinned,
    caller: &Caller,
    body: Body,
    decode: fn(&[u8]) -> Result<T, WireError>,
) -> Result<T, Failure> {
    require_exporter(service, caller)?;
    let request = service.receive(body, body::SMALL_BYTES).await?;
    require_exporter(&service.refreshed(), caller)?;
    Ok(decode(&request).map_err(Refusal::from)?)
}

fn require_exporter(service: &Pinned, caller: &Caller) -> Result<(), Failure> {
    if caller.role == ADMINISTRATOR_ROLE || service.app.may_export(&caller.role) {
        return Ok(());
    }
    let message = format!(
        "this role may not export; use an `{ADMINISTRATOR_ROLE}`'s token, or GRANT EXPORT TO a role in the SQL file"
    );
    Err(Failure::new(ErrorCode::Forbidden, message))
}
