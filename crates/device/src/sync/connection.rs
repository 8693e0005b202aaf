//! The requests of one attempt at one edge, and what each status and header means.
//! Packs may also come from elsewhere, by requests that carry no token.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use bytes::Bytes;
use driftwood_protocol::{Remnant, SyncReply, SyncRequest, batch_pieces::Sending, download};
use http::{StatusCode, Uri};

use super::neighbourhood::Neighbourhood;
use super::shell::Result;
use super::silence::Silence;
use super::sources::Source;
use super::{Link, Request, Response, Shell};
use crate::Error;

/// A piece may overshoot its size by a record, so each is allowed twice the most that is asked for.
const PIECE_BYTES_MAX: u64 = 2 * download::Request::PIECE_BYTES_MAX as u64;
/// A piece never splits the values that a view computes for one row, so it may be larger by those.
const ROW_BYTES_MAX: u64 = 512 << 20;
/// The rest of a reply may have a whole SQL file, of up to 1 MiB.
const OTHER_BYTES_MAX: u64 = 4 << 20;

type ResponseOf<S> = <<S as Shell>::Link as Link>::Response;

pub(super) struct Connection<'a, S: Shell> {
    link: S::Link,
    pub(super) edge: &'a str,
    shell: &'a S,
    silence: &'a Silence,
    /// The cache that the last reply named.
    packs_at: RefCell<Option<String>>,
    /// The last reply offered plain HTTP on its TCP connection, and nothing has used that since.
    may_leave_tls: Cell<bool>,
    turned_uploads_down: Cell<bool>,
    /// The last request was answered with 413.
    was_too_large: Cell<bool>,
    /// Of the cluster's edges, as the last reply had it.
    pub(super) revision: Cell<u64>,
}

/// Why a source did not give the rest of a pack.
pub(super) enum Failure<S: Shell> {
    /// It did not answer, or stopped. That may be the link's fault.
    Broken(Error<S::DiskError>),
    /// It answered, but not with the pack's bytes, or too slowly.
    Unfit,
    /// The attempt is over, whatever the source.
    Fatal(Error<S::DiskError>),
}

/// How a request's last batch is sent, if it is too large for the link.
pub(super) struct InPieces<'a, S: Shell> {
    pub(super) sending: Sending,
    /// Hears of each answer to a piece, and may end the attempt.
    pub(super) on_piece: &'a mut dyn FnMut(&Sending) -> Result<(), S>,
}

/// What came back for a sync request.
pub(super) enum Answer<S: Shell> {
    Whole(SyncReply),
    /// The link broke among the pieces. This is the reply with what arrived of them.
    Cut(SyncReply, Error<S::DiskError>),
}

/// The URL of plain HTTP on the same port as the edge's HTTPS.
fn without_tls(edge: &str) -> String {
    let uri: Uri = edge.parse().unwrap_or_default();
    let (host, port) = (uri.host().unwrap_or_default(), uri.port_u16().unwrap_or(443));
    format!("http://{host}:{port}{}", uri.path().trim_end_matches('/'))
}

impl<'a, S: Shell> Connection<'a, S> {
    /// Connects with the first request. The handshakes may be given less time than usual.
    pub(super) fn new(
        edge: &'a str,
        shell: &'a S,
        silence: &'a Silence,
        within: Option<Duration>,
    ) -> Self {
        let allowed = silence.allowed();
        Self {
            link: shell.link(edge, allowed, within.unwrap_or(allowed)),
            edge,
            shell,
            silence,
            packs_at: RefCell::default(),
            may_leave_tls: Cell::new(false),
            turned_uploads_down: Cell::new(false),
            was_too_large: Cell::new(false),
            revision: Cell::new(0),
        }
    }

    /// Whether the edge turned down a request that it might have served without its uploads.
    pub(super) fn turned_uploads_down(&self) -> bool {
        self.turned_uploads_down.get()
    }

    /// Whether the last request was too large for a proxy on the way, or for the edge.
    pub(super) fn was_too_large(&self) -> bool {
        self.was_too_large.get()
    }

    /// Forgets that the last request was turned down, since a smaller one takes its place.
    pub(super) fn forget_refusal(&self) {
        self.turned_uploads_down.set(false);
    }

    /// A `GET` of `path` at the edge.
    fn request(&self, path: &str, token: &str) -> Request {
        let headers = vec![("authorization", format!("Bearer {token}"))];
        let url = format!("{}{path}", self.edge);
        Request { url, is_trusted: true, headers, body: None, head_within: None }
    }

    /// Posts a sync's request, behind the `names` of a remnant.
    async fn post(
        &self,
        token: &str,
        names: &[u8],
        mut content: Bytes,
    ) -> Result<ResponseOf<S>, S> {
        let mut post = self.request("/v1/device/sync", token);
        post.headers.push(("content-type", "application/octet-stream".into()));
        if !names.is_empty() {
            post.headers.push((Remnant::HEADER, names.len().to_string()));
            content = [names, &content].concat().into();
        }
        post.body = Some(content);
        self.was_too_large.set(false);
        self.link.send(post).await.map_err(|cause| self.unavailable(cause))
    }

    async fn small_body(&self, response: ResponseOf<S>) -> Result<Vec<u8>, S> {
        let mut body = Vec::new();
        let read = response.read_to_end(&mut body, OTHER_BYTES_MAX).await;
        read.map(|()| body).map_err(|cause| self.unavailable(cause))
    }

    /// Posts `request` with one piece of its last batch after another, until the edge has them all.
    async fn post_in_pieces(
        &self,
        token: &str,
        names: &[u8],
        request: &SyncRequest,
        InPieces { mut sending, on_piece }: InPieces<'_, S>,
    ) -> Result<ResponseOf<S>, S> {
        loop {
            let response = self.post(token, names, request.encode_with(sending.piece())).await?;
            if response.status() != StatusCode::ACCEPTED {
                return Ok(response);
            }
            let lacking = self.small_body(response).await?.try_into();
            if !lacking.is_ok_and(|lacking| sending.receive(lacking)) {
                return Err(self.unavailable("it does not keep the pieces of a large write"));
            }
            on_piece(&sending)?;
        }
    }

    /// The edge does not send what the `remnant` has. If the reply is cut, that becomes the remnant.
    pub(super) async fn send(
        &self,
        token: &str,
        request: &SyncRequest,
        remnant: &mut Remnant,
        in_pieces: Option<InPieces<'_, S>>,
    ) -> Result<Answer<S>, S> {
        let names = if request.downloads.is_empty() { Vec::new() } else { remnant.names() };
        let response = match in_pieces {
            Some(in_pieces) => self.post_in_pieces(token, &names, request, in_pieces).await?,
            None => self.post(token, &names, request.encode()).await?,
        };
        if response.status() != StatusCode::OK {
            self.was_too_large.set(response.status() == StatusCode::PAYLOAD_TOO_LARGE);
            let blames_content = matches!(response.status(), 400 | 403 | 409 | 413 | 429);
            self.turned_uploads_down.set(blames_content && !request.uploads.is_empty());
            return Err(self.refusal(response).await);
        }
        let header = |name| response.header(name);
        self.revision.set(header("edges-revision").and_then(|it| it.parse().ok()).unwrap_or(0));
        self.packs_at.replace(header("packs-at").map(|url| url.trim_end_matches('/').into()));
        self.may_leave_tls.set(header("plain-after-tls").is_some());
        let pieces = request.downloads.len() + usize::from(!request.relay.question.is_empty());
        let limit = OTHER_BYTES_MAX + pieces as u64 * PIECE_BYTES_MAX;
        // A buffer that doubled as it went would leave as much again in holes.
        let length = header("content-length").and_then(|it| it.parse().ok());
        let mut body = Vec::with_capacity(length.unwrap_or(0).min(limit) as usize);
        let limit = limit + if request.downloads.is_empty() { 0 } else { ROW_BYTES_MAX };
        let read = response.read_to_end(&mut body, limit).await;
        let mut body = Bytes::from(body);
        if !names.is_empty() {
            body = remnant.fill_in(body, limit).map_err(|cause| self.unavailable(cause))?;
        }
        if let Err(cause) = read {
            remnant.keep(&body);
            let head = SyncReply::decode_head(&body).map_err(|_| self.unavailable(&cause))?;
            return Ok(Answer::Cut(head, self.unavailable(cause)));
        }
        let reply = SyncReply::decode(&body);
        reply.map(Answer::Whole).map_err(|cause| self.unavailable(cause))
    }

    /// The URL of the cache that the edge has named, if any.
    pub(super) fn cache(&self) -> Option<String> {
        self.packs_at.borrow().clone()
    }

    /// Closes the connection to the edge. The next request opens another.
    pub(super) fn hang_up(&self) {
        self.link.hang_up(self.silence());
    }

    /// The bytes of a pack from `offset` on.
    pub(super) async fn get(
        &self,
        source: &Source,
        id: download::PackId,
        offset: u64,
    ) -> std::result::Result<ResponseOf<S>, Failure<S>> {
        let url = match source {
            Source::Cache(url) => format!("{url}/{id}"),
            Source::Plain => format!("{}/v1/packs/{id}", without_tls(self.edge)),
            Source::Tls => format!("{}/v1/packs/{id}", self.edge),
        };
        let headers = Vec::from_iter((offset > 0).then(|| ("range", format!("bytes={offset}-"))));
        let is_trusted = *source == Source::Tls;
        // Or a cache could trickle its headers for ever.
        let head_within = (!is_trusted).then_some(self.silence());
        let request = Request { url, is_trusted, headers, body: None, head_within };
        // That saves a round trip, and the edge a connection.
        let response = if *source == Source::Plain
            && self.may_leave_tls.take()
            && let Some(response) = self.link.get_after_tls(&request, self.silence()).await
        {
            response
        } else {
            let response = self.link.send(request).await;
            response.map_err(|cause| Failure::Broken(self.unavailable(cause)))?
        };
        match StatusCode::from_u16(response.status()) {
            Ok(StatusCode::PARTIAL_CONTENT) => Ok(response),
            // A source that ignores the range would send again what the device has.
            Ok(StatusCode::OK) if offset == 0 => Ok(response),
            // To give up the pack would only ask more of an edge that is busy.
            Ok(StatusCode::SERVICE_UNAVAILABLE) if is_trusted => {
                Err(Failure::Fatal(self.refusal(response).await))
            }
            _ => Err(Failure::Unfit),
        }
    }

    pub(super) async fn ask_for_edges(&self, token: &str) -> Result<Neighbourhood, S> {
        let response = self.link.send(self.request("/v1/edges", token)).await;
        let body = self.small_body(response.map_err(|cause| self.unavailable(cause))?).await?;
        serde_json::from_slice(&body).map_err(|cause| self.unavailable(cause))
    }

    pub(super) fn silence(&self) -> Duration {
        self.silence.allowed()
    }

    pub(super) fn unix_ms(&self) -> u64 {
        self.shell.unix_ms().unwrap_or(0)
    }

    pub(super) fn unavailable(&self, cause: impl ToString) -> Error<S::DiskError> {
        Error::Unavailable { edge: self.edge.into(), cause: cause.to_string(), retry_after: None }
    }

    pub(super) fn stopped(&self) -> Error<S::DiskError> {
        self.unavailable("syncing was stopped")
    }

    async fn refusal(&self, response: ResponseOf<S>) -> Error<S::DiskError> {
        let status = StatusCode::from_u16(response.status()).unwrap_or(StatusCode::BAD_GATEWAY);
        let seconds = response.header("retry-after").and_then(|it| it.parse().ok());
        let retry_after = seconds.map(Duration::from_secs);
        let body = self.small_body(response).await.unwrap_or_default();
        edges_refusal(self.edge, status, retry_after, &body).unwrap_or_else(|| {
            // A proxy's 401 or 404 says nothing about the token or the request.
            self.link.doubt_address();
            let cause = format!("{status}, from something that is not an edge");
            Error::Unavailable { edge: self.edge.into(), cause, retry_after }
        })
    }
}

/// What an edge means by this `status` and `body`. `None` if no edge has written them.
fn edges_refusal<E>(
    edge: &str,
    status: StatusCode,
    retry_after: Option<Duration>,
    body: &[u8],
) -> Option<Error<E>> {
    let json: serde_json::Value = serde_json::from_slice(body).ok()?;
    let message = json["error"]["code"].as_str().and(json["error"]["message"].as_str())?;
    let (edge, message) = (edge.to_owned(), message.to_owned());
    // A conflict is with the edge's version of the application, and another may have the next.
    let is_passing = matches!(
        status,
        StatusCode::REQUEST_TIMEOUT | StatusCode::CONFLICT | StatusCode::TOO_MANY_REQUESTS
    );
    Some(match status {
        StatusCode::UNAUTHORIZED => Error::Unauthorized { edge, message },
        _ if status.is_client_error() && !is_passing => Error::Refused { edge, message },
        _ => Error::Unavailable { edge, cause: message, retry_after },
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal(status: u16, retry_after: Option<Duration>, body: &str) -> Error<()> {
        let status = StatusCode::from_u16(status).unwrap();
        edges_refusal("https://a", status, retry_after, body.as_bytes()).unwrap()
    }

    #[test]
    fn plain_http_goes_to_the_port_of_https() {
        assert_eq!(without_tls("https://[::1]:7400"), "http://[::1]:7400");
        assert_eq!(without_tls("https://a.example/edge-1"), "http://a.example:443/edge-1");
    }

    #[test]
    fn the_refusals_of_every_frozen_release_are_understood() {
        let paths = std::fs::read_dir("../wire/frozen").unwrap().map(|it| it.unwrap().path());
        for release in paths.filter(|path| path.is_dir()) {
            let text = std::fs::read_to_string(release.join("refusals.json")).unwrap();
            for (name, sent) in text.parse::<serde_json::Value>().unwrap().as_object().unwrap() {
                let status = sent["status"].as_u64().unwrap() as u16;
                let told = match (status, refusal(status, None, &sent["body"].to_string())) {
                    (401, Error::Unauthorized { message, .. })
                    | (400 | 403 | 413, Error::Refused { message, .. })
                    | (409 | 429 | 500.., Error::Unavailable { cause: message, .. }) => message,
                    (_, error) => panic!("{name} of {release:?} is read as {error:?}"),
                };
                assert_eq!(sent["body"]["error"]["message"], told);
            }
        }
    }

    #[test]
    fn a_busy_edges_message_and_its_retry_after_are_passed_on() {
        let body = r#"{"error": {"code": "overloaded", "message": "busy"}}"#;
        assert!(matches!(
            refusal(503, Some(Duration::from_secs(7)), body),
            Error::Unavailable { cause, retry_after: Some(wait), .. } if cause == "busy" && wait.as_secs() == 7
        ));
    }
}
