//! The whole cluster's status from one edge, which asks the others for a client that cannot.
//!
//! Cost: a connection and two requests for each edge, only while someone asks, and at most
//! [`EDGES_PER_S`] of them a second for each role, however many ask.
//!
//! Invariant: a caller gets only what its own token would have found. Digests depend on the role,
//! so each role has its own survey, and one in which an edge refused the token is not shared.

use std::{
    collections::HashMap,
    error::Error,
    sync::{self, Arc},
    time::{Duration, Instant},
};

use axum::{
    Extension,
    extract::State,
    http::{
        HeaderMap, HeaderValue, Request,
        header::{AUTHORIZATION, CONTENT_TYPE, HOST},
    },
    response::IntoResponse,
};
use bytes::Bytes;
use driftwood_protocol::{Caller, Charter, EdgeId};
use futures_util::{StreamExt, stream};
use http_body_util::{BodyExt, Empty, Limited};
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use serde::de::DeserializeOwned;
use tokio::{sync::Mutex, time::timeout};

use super::{Shared, auth::require_operator};
use crate::{
    api::{
        ClusterStatus, Digest, Digests, EdgeReport, EdgeStatus, ErrorBody, ErrorCode, ErrorDetail,
        Survey,
    },
    failure::Failure,
    keyring::Keyring,
    network, tls,
};

const EDGES_PER_S: f64 = 200.0;
const PERIOD_MIN: Duration = Duration::from_millis(900);
/// Silent edges each hold a place until their time is up.
const EDGES_AT_ONCE: usize = 200;
const EDGE_TIME_MAX: Duration = Duration::from_secs(3);
const REPLY_BYTES_MAX: usize = 1 << 20;

type Trouble = Box<dyn Error + Send + Sync>;

/// Asks the other edges, and remembers what they said.
pub(crate) struct Surveyor {
    seat: EdgeId,
    keyring: Arc<Keyring>,
    /// By role. Whoever holds the inner lock is taking a survey.
    last: sync::Mutex<HashMap<String, Arc<Mutex<Option<Taken>>>>>,
}

struct Taken {
    json: Bytes,
    /// It serves the callers that came before this, so those who waited for it do not each take another.
    until: Instant,
    /// The token that it was taken with, if some edge refused that.
    only_for: Option<HeaderValue>,
}

/// An edge's answer that is an error.
#[derive(Debug, thiserror::Error)]
#[error("{}", .0.message)]
struct Refused(ErrorDetail);

struct Finding {
    report: EdgeReport,
    refused_token: bool,
}

/// How every edge and ledger is doing
///
/// Needs the role `operator`. This edge asks the others, with the caller's token. The answer may
/// be a second old, or five at 1,000 edges.
#[utoipa::path(
    get, path = "/v1/cluster", tag = "operate",
    responses((status = OK, description = "The survey", body = Survey)),
)]
pub(super) async fn cluster(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Failure> {
    require_operator(&caller)?;
    let charter = service.charter.borrow().clone();
    let json = service
        .surveyor
        .survey(&charter, &caller.role, &headers[AUTHORIZATION], service.started)
        .await;
    Ok(([(CONTENT_TYPE, "application/json")], json))
}

impl Surveyor {
    pub fn new(seat: EdgeId, keyring: Arc<Keyring>) -> Self {
        Self { seat, keyring, last: sync::Mutex::default() }
    }

    async fn survey(
        &self,
        charter: &Charter,
        role: &str,
        authorization: &HeaderValue,
        started: Instant,
    ) -> Bytes {
        let came = Instant::now();
        let last = {
            let mut by_role = self.last.lock().expect("nothing panics under this lock");
            by_role.entry(role.to_owned()).or_default().clone()
        };
        let mut last = last.lock().await;
        if let Some(Taken { json, until, only_for }) = &*last
            && came < *until
            && only_for.as_ref().is_none_or(|token| token == authorization)
        {
            return json.clone();
        }
        let began = Instant::now();
        let edges = charter.roster.iter().filter(|&(seat, _)| !charter.layout.is_retired(seat));
        let asks =
            Vec::from_iter(edges.map(|(seat, at)| self.report(seat, &at.client, authorization)));
        let findings: Vec<_> = stream::iter(asks).buffer_unordered(EDGES_AT_ONCE).collect().await;
        let only_for = findings.iter().any(|it| it.refused_token).then(|| authorization.clone());
        let mut reports = Vec::from_iter(findings.into_iter().map(|it| it.report));
        reports.sort_by_key(|report| report.edge);
        let period = Duration::from_secs_f64(reports.len() as f64 / EDGES_PER_S).max(PERIOD_MIN);
        let taken_ms = (began - started).as_millis() as u64;
        let cluster = ClusterStatus::new(reports, &charter.layout).seen_from(self.seat.0);
        let survey = Survey { taken_ms, cluster };
        let json = serde_json::to_vec(&survey).expect("a survey is plain data");
        let until = (began + period).max(Instant::now());
        last.insert(Taken { json: json.into(), until, only_for }).json.clone()
    }

    async fn report(&self, seat: EdgeId, address: &str, token: &HeaderValue) -> Finding {
        let outcome = timeout(EDGE_TIME_MAX, self.ask(seat, address, token)).await;
        let refused_token = matches!(&outcome, Ok(Err(trouble))
            if trouble.downcast_ref().is_some_and(|Refused(it)| it.code == ErrorCode::Unauthorized));
        let answer = match outcome {
            Ok(answer) => answer.map_err(|trouble| match trouble.downcast::<std::io::Error>() {
                Ok(error) => format!("down: {}", error.kind()),
                Err(trouble) => format!("failing: {trouble}"),
            }),
            Err(_) => Err(format!("down: no answer in {} s", EDGE_TIME_MAX.as_secs())),
        };
        let report = EdgeReport::new(seat.0, format!("https://{address}"), answer);
        Finding { report, refused_token }
    }

    /// The token goes only to a holder of this cluster's certificate for `seat`.
    async fn ask(
        &self,
        seat: EdgeId,
        address: &str,
        authorization: &HeaderValue,
    ) -> Result<(EdgeStatus, Vec<Digest>), Trouble> {
        let socket = network::connect(address).await?;
        socket.set_nodelay(true)?;
        let connector = self.keyring.keys().tls.dial_links.clone();
        let stream = connector.connect(tls::server_name(seat, 0), socket).await?;
        let (mut sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
        let requests = async move {
            let status = get(&mut sender, address, "/v1/status", authorization).await?;
            let digests: Digests =
                get(&mut sender, address, "/v1/digests?stale=true", authorization).await?;
            Ok((status, digests.relations))
        };
        // The connection ends when the sender is dropped, and a request fails if it ends sooner.
        tokio::join!(requests, connection).0
    }
}

async fn get<Reply: DeserializeOwned>(
    sender: &mut SendRequest<Empty<Bytes>>,
    address: &str,
    path: &str,
    authorization: &HeaderValue,
) -> Result<Reply, Trouble> {
    let request = Request::get(path).header(HOST, address).header(AUTHORIZATION, authorization);
    sender.ready().await?;
    let (head, body) = sender.send_request(request.body(Empty::new())?).await?.into_parts();
    let body = Limited::new(body, REPLY_BYTES_MAX).collect().await?.to_bytes();
    if head.status.is_success() {
        return Ok(serde_json::from_slice(&body)?);
    }
    Err(Refused(serde_json::from_slice::<ErrorBody>(&body)?.error).into())
}
