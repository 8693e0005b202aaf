//! A device's sync: the hot path. The reply's chunks go from the core to TLS without a copy.

use std::{
    convert::Infallible,
    future, iter,
    time::{Duration, Instant},
};

use axum::{
    Extension, Json,
    body::Body,
    extract::State,
    http::{
        HeaderValue,
        header::{CONTENT_LENGTH, CONTENT_TYPE},
    },
    response::IntoResponse,
};
use bytes::Bytes;
use driftwood_protocol::{Caller, Charter, Refusal, Request, Response, Stage, SyncRequest};
use rand::seq::SliceRandom;
use tokio::time::sleep;

use super::{Service, Shared, listener::BUFFER_BYTES, turnstile::Turn};
use crate::{
    api::{EdgeList, ErrorCode},
    failure::Failure,
};

/// Enough for a device to find a live edge, however large the cluster is.
const SERVING_LISTED_MAX: usize = 16;
const RETIRED_LISTED_MAX: usize = 256;
const CATCHING_UP_PATIENCE: Duration = Duration::from_millis(50);

/// One request of a device's sync
///
/// The device library speaks this. Any request may go to any edge, any number of times.
#[utoipa::path(
    post, path = "/v1/device/sync", tag = "devices",
    request_body(description = "An encoded `SyncRequest`", content(("application/octet-stream"))),
    responses((status = OK, description = "An encoded `SyncReply`", content(("application/octet-stream")))),
)]
pub(super) async fn sync(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
    Extension(turn): Extension<Turn>,
    body: Body,
) -> Result<impl IntoResponse, Failure> {
    let has_room = turn == Turn::Taken && service.inbox.replies().has_room();
    let answered =
        if has_room { answer(&service, caller, body).await } else { Err(Failure::overloaded()) };
    let chunks = answered.map_err(|failure| match failure.detail.code {
        ErrorCode::Overloaded => service.appointments.refuse(Instant::now()),
        _ => failure,
    })?;
    let length: usize = chunks.iter().map(Bytes::len).sum();
    let headers = [
        (CONTENT_TYPE, HeaderValue::from_static("application/octet-stream")),
        (CONTENT_LENGTH, length.into()),
    ];
    let chunks = futures_util::stream::iter(cut_at_writes(chunks).map(Ok::<_, Infallible>));
    let revision = Some(service.charter.borrow().revision()).filter(|&revision| revision > 0);
    let revision = revision.map(|revision| [("edges-revision", HeaderValue::from(revision))]);
    Ok((headers, revision, Body::from_stream(chunks)))
}

/// Some edges at which to sync, and those at which not to
#[utoipa::path(
    get, path = "/v1/edges", tag = "devices",
    responses((status = OK, description = "The edges", body = EdgeList)),
)]
pub(super) async fn edges(State(service): Shared) -> Json<EdgeList> {
    let charter = service.charter.borrow().clone();
    let Charter { layout, roster, .. } = &*charter;
    let urls = |stage| {
        let edges = roster.iter().filter(|&(edge, _)| layout.stage(edge) == Some(stage));
        Vec::from_iter(edges.map(|(_, residence)| format!("https://{}", residence.client)))
    };
    let (mut serving, mut retired) = (urls(Stage::Serving), urls(Stage::Retired));
    // A later edge may have been given the same address.
    retired.retain(|url| !serving.contains(url));
    retired.drain(..retired.len().saturating_sub(RETIRED_LISTED_MAX));
    serving.shuffle(&mut rand::rng());
    serving.truncate(SERVING_LISTED_MAX);
    Json(EdgeList { revision: charter.revision(), serving, retired })
}

async fn answer(service: &Service, caller: Caller, body: Body) -> Result<Vec<Bytes>, Failure> {
    let body = service.receive(body, SyncRequest::BYTES_MAX).await?;
    let request = SyncRequest::decode(&body).map_err(Refusal::from)?;
    let wants_lists = !request.downloads.is_empty();
    let response = tokio::select! {
        response = service.inbox.request(Request::Sync(caller, request)) => response?,
        () = is_stuck_catching_up(service), if wants_lists => {
            return Err(Failure::from(Refusal::CatchingUp).retry_after(0));
        }
    };
    let Response::Synced(chunks) = response else { unreachable!("a sync is answered by Synced") };
    Ok(chunks)
}

/// The same bytes, with a cut wherever the connection's buffer is full. A chunk that overfilled it
/// would cost a second, small write, and wake the device twice.
fn cut_at_writes(chunks: Vec<Bytes>) -> impl Iterator<Item = Bytes> {
    let (mut chunks, mut rest, mut queued_bytes) = (chunks.into_iter(), Bytes::new(), 0);
    iter::from_fn(move || {
        while rest.is_empty() {
            rest = chunks.next()?;
        }
        let chunk = rest.split_to(rest.len().min(BUFFER_BYTES - queued_bytes));
        queued_bytes = (queued_bytes + chunk.len()) % BUFFER_BYTES;
        Some(chunk)
    })
}

/// Ends if a core that has no lists to give is slow to say so. Merging a whole state takes it a
/// second, which a device had better spend at another edge. Its uploads stay in the core's queue.
async fn is_stuck_catching_up(service: &Service) {
    if service.inbox.is_catching_up() {
        sleep(CATCHING_UP_PATIENCE).await;
        if service.inbox.is_catching_up() {
            return;
        }
    }
    future::pending().await
}
