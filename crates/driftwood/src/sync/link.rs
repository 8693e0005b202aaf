//! HTTPS to one edge: a new TLS connection for each attempt, kept for all its requests.
//! Packs may also come from elsewhere, on connections that carry no token.

use std::cell::RefCell;
use std::io::{self, Read};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use driftwood_device::sync::{self, Request, Stall};
use driftwood_dial::{Names, tls_settings, trusting, tunnel};
use ureq::tls::TlsConfig;
use ureq::unversioned::transport::{Connector, RustlsConnector};
use ureq::{Agent, Proxy, RequestBuilder};

use super::meter::Meter;
use super::reuse::Reclaimer;
use crate::{Config, Error};

/// While a commit is under way, up to this many reads of up to this size wait for the next.
const WAITING_READS_MAX: usize = 16;
const READ_BYTES: usize = 16 << 10;

/// What all of a device's connections have in common.
pub(super) struct Settings {
    tls: TlsConfig,
    proxy: Option<Proxy>,
    names: Names,
    /// Plain HTTP after TLS has once gone unanswered, as when a firewall or a proxy takes only TLS.
    shuns_plain_after_tls: AtomicBool,
}

pub(super) struct Link<'a> {
    agent: RefCell<Agent>,
    /// For the TCP connection under `agent`.
    reclaimer: Reclaimer,
    /// For caches and plain HTTP. It shares no connection with `agent`, and never has the token.
    untrusted: Agent,
    edge: String,
    settings: &'a Settings,
    meter: Meter,
}

pub(super) struct Response(ureq::http::Response<ureq::Body>);

/// A body that is read on a thread of its own, so that the link keeps moving during a commit.
struct ReadAhead(Receiver<Vec<u8>>);

impl Settings {
    pub(super) fn new(config: &Config) -> Result<Self, Error> {
        let proxy = config.proxy.as_deref().map(tunnel).transpose();
        let no_ca = "the CA is no certificate; give the text of its PEM file";
        Ok(Self {
            tls: trusting(&config.ca_pem).ok_or_else(|| Error::Config(no_ca.into()))?,
            proxy: proxy.map_err(|advice| Error::Config(advice.into()))?,
            names: Names::default(),
            shuns_plain_after_tls: AtomicBool::new(false),
        })
    }

    pub(super) fn link(
        &self,
        edge: &str,
        silence: Duration,
        connect_within: Duration,
        meter: &Meter,
    ) -> Link<'_> {
        // A device has only its cluster's CA, which does not sign for a CDN. Nor need it: a cache
        // is sent no secret, and is believed no more over HTTPS than over plain HTTP.
        let any_certificate = tls_settings().disable_verification(true).build();
        let (trusting, reclaimer) =
            (self.config(self.tls.clone(), silence, connect_within), Reclaimer::default());
        Link {
            agent: RefCell::new(self.agent(trusting, meter, reclaimer.clone())),
            reclaimer,
            untrusted: self.agent(
                self.config(any_certificate, silence, silence),
                meter,
                Reclaimer::default(),
            ),
            edge: edge.into(),
            settings: self,
            meter: meter.clone(),
        }
    }

    fn agent(&self, config: ureq::config::Config, meter: &Meter, reclaimer: Reclaimer) -> Agent {
        let tcp = self.names.tcp_connector().chain(meter.clone()).chain(reclaimer);
        Agent::with_parts(config, tcp.chain(RustlsConnector::default()), self.names.clone())
    }

    fn config(
        &self,
        tls: TlsConfig,
        silence: Duration,
        connect_within: Duration,
    ) -> ureq::config::Config {
        Agent::config_builder()
            .tls_config(tls)
            .proxy(self.proxy.clone())
            .max_redirects(0)
            .http_status_as_error(false)
            .user_agent("")
            .accept("")
            // TCP's handshake, then TLS's.
            .timeout_connect(Some(connect_within))
            .timeout_per_read(Some(silence))
            .timeout_per_write(Some(silence))
            .build()
    }
}

impl sync::Link for Link<'_> {
    type Response = Response;

    async fn send(&self, request: Request) -> Result<Response, String> {
        let trusted = self.agent.borrow();
        let agent = if request.is_trusted { &*trusted } else { &self.untrusted };
        let response = match &request.body {
            Some(body) => with_head(agent.post(&request.url), &request).send(&body[..]),
            None => with_head(agent.get(&request.url), &request).call(),
        };
        response.map(Response).map_err(|cause| {
            self.meter.note_failure(&cause);
            self.doubt_address();
            cause.to_string()
        })
    }

    async fn get_after_tls(&self, request: &Request, silence: Duration) -> Option<Response> {
        let Settings { tls, names, shuns_plain_after_tls, .. } = self.settings;
        if shuns_plain_after_tls.load(Relaxed) {
            return None;
        }
        let tcp = self.reclaimer.reclaim(|| self.hang_up(silence))?;
        let config = self.settings.config(tls.clone(), silence, silence);
        let agent = Agent::with_parts(config, tcp, names.clone());
        let response = with_head(agent.get(&request.url), request).call();
        shuns_plain_after_tls.fetch_or(response.is_err(), Relaxed);
        response.ok().map(Response)
    }

    fn hang_up(&self, silence: Duration) {
        let config = self.settings.config(self.settings.tls.clone(), silence, silence);
        self.agent.replace(self.settings.agent(config, &self.meter, self.reclaimer.clone()));
    }

    fn doubt_address(&self) {
        self.settings.names.note_failure_at(&self.edge);
    }
}

fn with_head<B>(builder: RequestBuilder<B>, request: &Request) -> RequestBuilder<B> {
    let builder = request.headers.iter().fold(builder, |it, (name, value)| it.header(*name, value));
    match request.head_within {
        Some(time) => builder.config().timeout_recv_response(Some(time)).build(),
        None => builder,
    }
}

impl sync::Response for Response {
    fn status(&self) -> u16 {
        self.0.status().as_u16()
    }

    fn header(&self, name: &str) -> Option<&str> {
        self.0.headers().get(name)?.to_str().ok()
    }

    async fn read_to_end(mut self, into: &mut Vec<u8>, bytes_max: u64) -> Result<(), String> {
        let mut reader = self.0.body_mut().with_config().limit(bytes_max).reader();
        reader.read_to_end(into).map(drop).map_err(|cause| cause.to_string())
    }

    /// The channel closes when the body ends or breaks. The thread ends then, or at its first read that nobody wants.
    fn into_body(self) -> impl sync::Body {
        let mut body = self.0.into_body().into_reader();
        let (sender, reads) = mpsc::sync_channel(WAITING_READS_MAX);
        thread::spawn(move || {
            let mut buffer = vec![0; READ_BYTES];
            loop {
                match body.read(&mut buffer) {
                    Ok(length) if length > 0 && sender.send(buffer[..length].to_vec()).is_ok() => {}
                    Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                    _ => return,
                }
            }
        });
        ReadAhead(reads)
    }
}

impl sync::Body for ReadAhead {
    async fn read(&mut self, patience: Duration) -> Result<Vec<u8>, Stall> {
        let mut arrived = self.0.recv_timeout(patience).map_err(|error| match error {
            RecvTimeoutError::Timeout => Stall::TooSlow,
            RecvTimeoutError::Disconnected => Stall::Ended,
        })?;
        self.0.try_iter().take(WAITING_READS_MAX).for_each(|read| arrived.extend(read));
        Ok(arrived)
    }
}
