//! A device's sync: the hot path. The reply's chunks go from the core to TLS without a copy.

use std::{
    convert::Infallible,
    future,
    sync::{Arc, Mutex, Weak},
    time::{Duration, Instant},
};

use axum::{
    Extension, Json,
    body::Body,
    extract::State,
    http::{
        HeaderMap, HeaderName, HeaderValue, StatusCode,
        header::{CONTENT_LENGTH, CONTENT_TYPE},
    },
    response::IntoResponse,
};
use bytes::Bytes;
use driftwood_protocol::{
    Caller, Charter, Refusal, Remnant, Request, Response, Stage, SyncRequest, WireError,
    batch_pieces::Lacking, download,
};
use rand::seq::SliceRandom;
use tokio::{task::spawn_blocking, time::sleep};

use super::{Service, Shared, admission_control::Turn};
use crate::{
    api::{EdgeList, ErrorCode},
    failure::Failure,
    tokens::Pass,
};

pub(super) const SYNC_ROUTE: &str = "/v1/device/sync";

/// Enough for a device to find a live edge, however large the cluster is.
const SERVING_LISTED_MAX: usize = 16;
const RETIRED_LISTED_MAX: usize = 256;
const CATCHING_UP_PATIENCE: Duration = Duration::from_millis(50);

/// The last charter's [`Charter::revision`], which takes a step for each edge to work out.
#[derive(Default)]
pub(crate) struct Revision(Mutex<(Weak<Charter>, u64)>);

impl Revision {
    fn of(&self, charter: &Arc<Charter>) -> u64 {
        let mut known = self.0.lock().expect("nothing panics under this lock");
        // The weak pointer keeps a later charter from being given the same address.
        if known.0.as_ptr() != Arc::as_ptr(charter) {
            *known = (Arc::downgrade(charter), charter.revision());
        }
        known.1
    }
}

enum Answer {
    Reply(Vec<Bytes>),
    /// The request's batch is not whole yet.
    Lacking(Lacking),
}

/// One request of a device's sync
///
/// The device library speaks this. Any request may go to any edge, any number of times.
#[utoipa::path(
    post, path = "/v1/device/sync", tag = "devices",
    params(("remnant-bytes" = Option<u32>, Header, description = "So many bytes before the request name what the device has of a reply that was cut. This reply leaves that out.")),
    request_body(description = "An encoded `SyncRequest`", content(("application/octet-stream"))),
    responses((
        status = OK, description = "An encoded `SyncReply`", content(("application/octet-stream")),
        headers(
            ("packs-at" = String, description = "Where to look for packs first, if there is a cache"),
            ("plain-after-tls" = String, description = "If present, a pack may be asked for by plain HTTP on this TCP connection, which ends its TLS"),
        ),
    ), (
        status = ACCEPTED, description = "The request had a piece of a batch. These bits say which others the edge lacks.",
        content(("application/octet-stream")),
    )),
)]
pub(super) async fn sync(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
    Extension(turn): Extension<Turn>,
    headers: HeaderMap,
    body: Body,
) -> Result<axum::response::Response, Failure> {
    let answered = match turn {
        Turn::Taken => answer(&service, caller, &headers, body).await,
        Turn::Missed => Err(Failure::overloaded()),
    };
    let answer = answered.map_err(|failure| match failure.detail.code {
        ErrorCode::Overloaded => {
            let now = Instant::now();
            service.retry_slots.refuse(service.inbox.intake().gap(now), now)
        }
        _ => failure,
    })?;
    let chunks = match answer {
        Answer::Reply(chunks) => chunks,
        Answer::Lacking(pieces) => return Ok((StatusCode::ACCEPTED, pieces).into_response()),
    };
    let length: usize = chunks.iter().map(Bytes::len).sum();
    let headers = [
        (CONTENT_TYPE, HeaderValue::from_static("application/octet-stream")),
        (CONTENT_LENGTH, length.into()),
        (HeaderName::from_static("plain-after-tls"), HeaderValue::from_static("1")),
    ];
    let chunks = futures_util::stream::iter(chunks.into_iter().map(Ok::<_, Infallible>));
    let revision =
        Some(service.revision.of(&service.charter.borrow())).filter(|&revision| revision > 0);
    let revision = revision.map(|revision| [("edges-revision", HeaderValue::from(revision))]);
    let packs_at = service.packs_at.clone().map(|url| [("packs-at", url)]);
    Ok((headers, revision, packs_at, Body::from_stream(chunks)).into_response())
}

/// Some edges at which to sync, and those at which not to
#[utoipa::path(
    get, path = "/v1/edges", tag = "devices",
    responses((status = OK, description = "The edges", body = EdgeList)),
)]
pub(super) async fn edges(State(service): Shared) -> Json<EdgeList> {
    let charter = service.charter.borrow().clone();
    let Charter { layout, roster, .. } = &*charter;
    let urls = |stages: &[Stage]| {
        let is_in = |edge| layout.stage(edge).is_some_and(|stage| stages.contains(&stage));
        let edges = roster.iter().filter(|&(edge, _)| is_in(edge));
        Vec::from_iter(edges.map(|(_, member)| format!("https://{}", member.client)))
    };
    let mut serving = urls(&[Stage::Serving]);
    let mut retired = urls(&[Stage::HandingOver, Stage::Retired]);
    // A later edge may have been given the same address.
    retired.retain(|url| !serving.contains(url));
    retired.drain(..retired.len().saturating_sub(RETIRED_LISTED_MAX));
    serving.shuffle(&mut rand::rng());
    serving.truncate(SERVING_LISTED_MAX);
    // Games add the two, to compare them with the header `edges-revision`.
    let restoration = charter.restoration;
    Json(EdgeList { revision: charter.revision() - restoration, restoration, serving, retired })
}

async fn answer(
    service: &Service,
    caller: Caller,
    headers: &HeaderMap,
    body: Body,
) -> Result<Answer, Failure> {
    let names_bytes = headers.get(Remnant::HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
    let names_bytes = names_bytes.unwrap_or(0).min(Remnant::NAMES_BYTES_MAX);
    let body = service.receive(body, names_bytes + SyncRequest::BYTES_MAX).await?;
    let (names, request) =
        body.split_at_checked(names_bytes).ok_or(Refusal::from(WireError::Malformed))?;
    let (mut request, piece) =
        SyncRequest::decode_with_piece(&body.slice_ref(request)).map_err(Refusal::from)?;
    if let Some((piece, upload)) = piece.zip(request.uploads.last_mut()) {
        let mut kept = service.batch_pieces.lock().expect("nothing panics under this lock");
        match kept.join(caller.subject(), &piece) {
            Ok(batch) => upload.updates = batch,
            Err(lacking) => return Ok(Answer::Lacking(lacking)),
        }
    }
    service.metrics.sdks.count(request.sdk.version, caller.subject());
    if let Some(saved_under) = request.saved_under.as_mut().filter(|it| !it.token.is_empty()) {
        let (charter, keys) = (service.charter.borrow().clone(), &service.issuer_keys);
        saved_under.caller = Pass::earlier_caller(&saved_under.token, &charter, keys);
    }
    let wants_lists = !request.downloads.is_empty();
    // With packs the reply is small as a rule, and needs no room.
    if wants_lists && !request.takes_packs && !service.inbox.replies().has_room() {
        return Err(Failure::overloaded());
    }
    // Slow readers hold much already, so a download that has no pack comes in pieces that need no room.
    if service.inbox.replies().is_short() {
        request.downloads.iter_mut().for_each(download::Request::shrink);
        request.relay.shrink();
    }
    let response = tokio::select! {
        response = service.inbox.request(Request::Sync(caller, request)) => response?,
        () = is_stuck_catching_up(service), if wants_lists => {
            return Err(Failure::from(Refusal::CatchingUp).retry_after(0));
        }
    };
    let Response::Synced(chunks) = response else { unreachable!("a sync is answered by Synced") };
    if names.is_empty() {
        return Ok(Answer::Reply(chunks));
    }
    let names = names.to_vec();
    spawn_blocking(move || Remnant::leave_out(&names, chunks))
        .await
        .map(Answer::Reply)
        .or(Err(Failure::overloaded()))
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
