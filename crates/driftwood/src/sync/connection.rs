//! HTTPS to one edge: a new TLS connection for each sync, kept for all its requests.
//! Packs may also come from elsewhere, on connections that carry no token.

use std::cell::{Cell, RefCell};
use std::io::Read;
use std::time::Duration;

use bytes::Bytes;
use driftwood_dial::{Names, tls_settings, trusting, tunnel};
use driftwood_protocol::{Remnant, SyncReply, SyncRequest, batch_pieces::Sending, download};
use ureq::http::{Response, StatusCode, Uri, header};
use ureq::tls::TlsConfig;
use ureq::unversioned::transport::{Connector, RustlsConnector};
use ureq::{Agent, Body, Proxy};

use super::meter::Meter;
use super::neighbourhood::Neighbourhood;
use super::silence::Silence;
use super::sources::Source;
use crate::{Config, Error};

/// A piece may overshoot its size by a record, so each is allowed twice the most that is asked for.
const PIECE_BYTES_MAX: u64 = 2 * download::Request::PIECE_BYTES_MAX as u64;
/// A piece never splits the values that a view computes for one row, so it may be larger by those.
const ROW_BYTES_MAX: u64 = 512 << 20;
/// The rest of a reply may have a whole SQL file, of up to 1 MiB.
const OTHER_BYTES_MAX: u64 = 4 << 20;

/// What all of a device's connections have in common.
#[derive(Default)]
pub(super) struct Settings {
    tls: TlsConfig,
    proxy: Option<Proxy>,
    names: Names,
    pub(super) silence: Silence,
}

pub(super) struct Connection<'a> {
    agent: RefCell<Agent>,
    /// For caches and plain HTTP. It shares no connection with `agent`, and never has the token.
    untrusted: Agent,
    pub(super) edge: &'a str,
    settings: &'a Settings,
    meter: Meter,
    /// The cache that the last reply named.
    packs_at: RefCell<Option<String>>,
    turned_uploads_down: Cell<bool>,
    /// The last request was answered with 413.
    was_too_large: Cell<bool>,
    /// Of the cluster's edges, as the last reply had it.
    pub(super) revision: Cell<u64>,
}

/// Why a source did not give the rest of a pack.
pub(super) enum Failure {
    /// It did not answer, or stopped. That may be the link's fault.
    Broken(Error),
    /// It answered, but not with the pack's bytes, or too slowly.
    Unfit,
    /// The attempt is over, whatever the source.
    Fatal(Error),
}

/// How a request's last batch is sent, if it is too large for the link.
pub(super) struct InPieces<'a> {
    pub(super) sending: Sending,
    /// Hears of each answer to a piece, and may end the attempt.
    pub(super) on_piece: &'a mut dyn FnMut(&Sending) -> Result<(), Error>,
}

/// What came back for a sync request.
pub(super) enum Answer {
    Whole(SyncReply),
    /// The link broke among the pieces. This is the reply with what arrived of them.
    Cut(SyncReply, Error),
}

impl Settings {
    pub(super) fn new(config: &Config) -> Result<Self, Error> {
        let proxy = config.proxy.as_deref().map(tunnel).transpose();
        let no_ca = "the CA is no certificate; give the text of its PEM file";
        Ok(Self {
            tls: trusting(&config.ca_pem).ok_or_else(|| Error::Config(no_ca.into()))?,
            proxy: proxy.map_err(|advice| Error::Config(advice.into()))?,
            names: Names::default(),
            silence: Silence::new(config.retry.silence),
        })
    }

    fn agent(&self, tls: TlsConfig, meter: &Meter) -> Agent {
        self.agent_connecting_within(self.silence.allowed(), tls, meter)
    }

    fn agent_connecting_within(&self, limit: Duration, tls: TlsConfig, meter: &Meter) -> Agent {
        let silence = Some(self.silence.allowed());
        let config = Agent::config_builder()
            .tls_config(tls)
            .proxy(self.proxy.clone())
            .max_redirects(0)
            .http_status_as_error(false)
            .user_agent("")
            .accept("")
            // TCP's handshake, then TLS's.
            .timeout_connect(Some(limit))
            .timeout_per_read(silence)
            .timeout_per_write(silence);
        let connector =
            self.names.tcp_connector().chain(meter.clone()).chain(RustlsConnector::default());
        Agent::with_parts(config.build(), connector, self.names.clone())
    }
}

/// The URL of plain HTTP on the same port as the edge's HTTPS.
fn without_tls(edge: &str) -> String {
    let uri: Uri = edge.parse().unwrap_or_default();
    let (host, port) = (uri.host().unwrap_or_default(), uri.port_u16().unwrap_or(443));
    format!("http://{host}:{port}{}", uri.path().trim_end_matches('/'))
}

impl<'a> Connection<'a> {
    /// Connects with the first request.
    pub(super) fn new(edge: &'a str, settings: &'a Settings, meter: &Meter) -> Self {
        // A device has only its cluster's CA, which does not sign for a CDN. Nor need it: a cache
        // is sent no secret, and is believed no more over HTTPS than over plain HTTP.
        let any_certificate = tls_settings().disable_verification(true).build();
        Self {
            agent: RefCell::new(settings.agent(settings.tls.clone(), meter)),
            untrusted: settings.agent(any_certificate, meter),
            edge,
            settings,
            meter: meter.clone(),
            packs_at: RefCell::default(),
            turned_uploads_down: Cell::new(false),
            was_too_large: Cell::new(false),
            revision: Cell::new(0),
        }
    }

    /// Gives the handshakes with the edge less time than usual. Call it before the first request.
    pub(super) fn connect_within(&self, limit: Duration) {
        let tls = self.settings.tls.clone();
        self.agent.replace(self.settings.agent_connecting_within(limit, tls, &self.meter));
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

    /// Posts a sync's request, behind the `names` of a remnant.
    fn post(&self, token: &str, names: &[u8], mut content: Bytes) -> Result<Response<Body>, Error> {
        let mut post = (self.agent.borrow().post(format!("{}/v1/device/sync", self.edge)))
            .header(header::AUTHORIZATION, format!("Bearer {token}"))
            .content_type("application/octet-stream");
        if !names.is_empty() {
            post = post.header(Remnant::HEADER, names.len());
            content = [names, &content].concat().into();
        }
        self.was_too_large.set(false);
        post.send(&content[..]).map_err(|cause| self.failed(cause))
    }

    /// Posts `request` with one piece of its last batch after another, until the edge has them all.
    fn post_in_pieces(
        &self,
        token: &str,
        names: &[u8],
        request: &SyncRequest,
        InPieces { mut sending, on_piece }: InPieces,
    ) -> Result<Response<Body>, Error> {
        loop {
            let response = self.post(token, names, request.encode_with(sending.piece()))?;
            if response.status() != StatusCode::ACCEPTED {
                return Ok(response);
            }
            let body = response.into_body().with_config().limit(OTHER_BYTES_MAX).read_to_vec();
            let lacking = body.map_err(|cause| self.failed(cause))?.try_into();
            if !lacking.is_ok_and(|lacking| sending.receive(lacking)) {
                return Err(self.unavailable("it does not keep the pieces of a large write"));
            }
            on_piece(&sending)?;
        }
    }

    /// The edge does not send what the `remnant` has. If the reply is cut, that becomes the remnant.
    pub(super) fn send(
        &self,
        token: &str,
        request: &SyncRequest,
        remnant: &mut Remnant,
        in_pieces: Option<InPieces>,
    ) -> Result<Answer, Error> {
        let names = if request.downloads.is_empty() { Vec::new() } else { remnant.names() };
        let mut response = match in_pieces {
            Some(in_pieces) => self.post_in_pieces(token, &names, request, in_pieces)?,
            None => self.post(token, &names, request.encode())?,
        };
        if response.status() != StatusCode::OK {
            self.was_too_large.set(response.status() == StatusCode::PAYLOAD_TOO_LARGE);
            let blames_content = matches!(response.status().as_u16(), 400 | 403 | 409 | 413 | 429);
            self.turned_uploads_down.set(blames_content && !request.uploads.is_empty());
            return Err(self.refusal(response));
        }
        let header = |name| response.headers().get(name)?.to_str().ok();
        self.revision.set(header("edges-revision").and_then(|it| it.parse().ok()).unwrap_or(0));
        self.packs_at.replace(header("packs-at").map(|url| url.trim_end_matches('/').into()));
        let pieces = request.downloads.len() + usize::from(!request.relay.question.is_empty());
        let limit = OTHER_BYTES_MAX + pieces as u64 * PIECE_BYTES_MAX;
        // A buffer that doubled as it went would leave as much again in holes.
        let mut body =
            Vec::with_capacity(response.body().content_length().unwrap_or(0).min(limit) as usize);
        let limit = limit + if request.downloads.is_empty() { 0 } else { ROW_BYTES_MAX };
        let mut reader = response.body_mut().with_config().limit(limit).reader();
        let read = reader.read_to_end(&mut body);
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
        self.agent.replace(self.settings.agent(self.settings.tls.clone(), &self.meter));
    }

    /// The bytes of a pack from `offset` on.
    pub(super) fn get(
        &self,
        source: &Source,
        id: download::PackId,
        offset: u64,
    ) -> Result<impl Read + Send + 'static, Failure> {
        let mut request = match source {
            Source::Cache(url) => self.untrusted.get(format!("{url}/{id}")),
            Source::Plain => {
                self.untrusted.get(format!("{}/v1/packs/{id}", without_tls(self.edge)))
            }
            Source::Tls => self.agent.borrow().get(format!("{}/v1/packs/{id}", self.edge)),
        };
        if offset > 0 {
            request = request.header(header::RANGE, format!("bytes={offset}-"));
        }
        // Or a cache could trickle its headers for ever.
        let headers_within = (*source != Source::Tls).then_some(self.silence());
        let config = request.config().timeout_recv_response(headers_within);
        let response =
            config.build().call().map_err(|cause| Failure::Broken(self.failed(cause)))?;
        match response.status() {
            StatusCode::PARTIAL_CONTENT => Ok(response.into_body().into_reader()),
            // A source that ignores the range would send again what the device has.
            StatusCode::OK if offset == 0 => Ok(response.into_body().into_reader()),
            // To give up the pack would only ask more of an edge that is busy.
            StatusCode::SERVICE_UNAVAILABLE if *source == Source::Tls => {
                Err(Failure::Fatal(self.refusal(response)))
            }
            _ => Err(Failure::Unfit),
        }
    }

    pub(super) fn ask_for_edges(&self, token: &str) -> Result<Neighbourhood, Error> {
        let request = self.agent.borrow().get(format!("{}/v1/edges", self.edge));
        let response = request.header(header::AUTHORIZATION, format!("Bearer {token}")).call();
        let body = response
            .and_then(|it| it.into_body().with_config().limit(OTHER_BYTES_MAX).read_to_vec());
        let body = body.map_err(|cause| self.unavailable(cause))?;
        serde_json::from_slice(&body).map_err(|cause| self.unavailable(cause))
    }

    pub(super) fn silence(&self) -> Duration {
        self.settings.silence.allowed()
    }

    fn failed(&self, cause: ureq::Error) -> Error {
        self.meter.note_failure(&cause);
        self.settings.names.note_failure_at(self.edge);
        self.unavailable(cause)
    }

    pub(super) fn unavailable(&self, cause: impl ToString) -> Error {
        Error::Unavailable { edge: self.edge.into(), cause: cause.to_string(), retry_after: None }
    }

    pub(super) fn stopped(&self) -> Error {
        self.unavailable("syncing was stopped")
    }

    fn refusal(&self, mut response: Response<Body>) -> Error {
        let (edge, status) = (self.edge.to_owned(), response.status());
        let seconds = response.headers().get(header::RETRY_AFTER);
        let retry_after =
            seconds.and_then(|it| it.to_str().ok()?.parse().ok()).map(Duration::from_secs);
        let body = response.body_mut().with_config().limit(OTHER_BYTES_MAX).read_to_vec();
        let json: serde_json::Value =
            serde_json::from_slice(&body.unwrap_or_default()).unwrap_or_default();
        let (Some(_), Some(message)) =
            (json["error"]["code"].as_str(), json["error"]["message"].as_str())
        else {
            // A proxy's 401 or 404 says nothing about the token or the request.
            self.settings.names.note_failure_at(self.edge);
            let cause = format!("{status}, from something that is not an edge");
            return Error::Unavailable { edge, cause, retry_after };
        };
        let message = message.to_owned();
        // A conflict is with the edge's version of the application, and another may have the next.
        let is_passing = matches!(
            status,
            StatusCode::REQUEST_TIMEOUT | StatusCode::CONFLICT | StatusCode::TOO_MANY_REQUESTS
        );
        match status {
            StatusCode::UNAUTHORIZED => Error::Unauthorized { edge, message },
            _ if status.is_client_error() && !is_passing => Error::Refused { edge, message },
            _ => Error::Unavailable { edge, cause: message, retry_after },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_http_goes_to_the_port_of_https() {
        assert_eq!(without_tls("https://[::1]:7400"), "http://[::1]:7400");
        assert_eq!(without_tls("https://a.example/edge-1"), "http://a.example:443/edge-1");
    }

    #[test]
    fn the_refusals_of_every_frozen_release_are_understood() {
        let settings = Settings::default();
        let connection = Connection::new("https://a", &settings, &Meter::default());
        let paths = std::fs::read_dir("../wire/frozen").unwrap().map(|it| it.unwrap().path());
        for release in paths.filter(|path| path.is_dir()) {
            let text = std::fs::read_to_string(release.join("refusals.json")).unwrap();
            for (name, sent) in text.parse::<serde_json::Value>().unwrap().as_object().unwrap() {
                let status = sent["status"].as_u64().unwrap() as u16;
                let body = Body::builder().data(sent["body"].to_string());
                let response = Response::builder().status(status).body(body).unwrap();
                let told = match (status, connection.refusal(response)) {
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
        let settings = Settings::default();
        let connection = Connection::new("https://a", &settings, &Meter::default());
        let body = Body::builder().data(r#"{"error": {"code": "overloaded", "message": "busy"}}"#);
        let response = Response::builder().status(503).header("Retry-After", "7").body(body);
        assert!(matches!(
            connection.refusal(response.unwrap()),
            Error::Unavailable { cause, retry_after: Some(wait), .. } if cause == "busy" && wait.as_secs() == 7
        ));
    }
}
