//! HTTPS to one edge: a new TLS connection for each sync, kept for all its requests.

use std::cell::Cell;
use std::io::Read;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_protocol::{SyncReply, SyncRequest, download};
use ureq::http::{Response, StatusCode, header};
use ureq::tls::{PemItem, RootCerts, TlsConfig};
use ureq::unversioned::resolver::DefaultResolver;
use ureq::unversioned::transport::{Connector, RustlsConnector, TcpConnector};
use ureq::{Agent, Body};

use super::meter::Meter;
use super::neighbourhood::Neighbourhood;
use crate::Error;

/// Even an edge that keeps trickling bytes must finish a reply in this time.
const REQUEST_TIME_MAX: Duration = Duration::from_secs(10 * 60);

/// A piece may overshoot its size by a record, so each is allowed twice the most that is asked for.
const PIECE_BYTES_MAX: u64 = 2 * download::Request::PIECE_BYTES_MAX as u64;
const OTHER_BYTES_MAX: u64 = 1 << 20;

pub(super) struct Connection<'a> {
    agent: Agent,
    edge: &'a str,
    turned_uploads_down: Cell<bool>,
    /// Of the cluster's edges, as the last reply had it.
    pub(super) revision: Cell<u64>,
}

/// Settings that trust the certificates in `ca_pem`, and no others.
pub(super) fn trusting(ca_pem: &str) -> Result<TlsConfig, Error> {
    let certificate = |item| match item {
        Ok(PemItem::Certificate(certificate)) => Some(certificate),
        _ => None,
    };
    let roots: Vec<_> = ureq::tls::parse_pem(ca_pem.as_bytes()).filter_map(certificate).collect();
    if roots.is_empty() {
        return Err(Error::Config(
            "the CA is no certificate; give the text of its PEM file".into(),
        ));
    }
    // Named, because the application may have enabled another provider too.
    #[allow(
        deprecated,
        reason = "ring has no post-quantum key exchange, but is small and portable"
    )]
    let mut provider = rustls::crypto::ring::default_provider();
    // The default offers P-384 first, which is slow, and which edges answer with a round trip more.
    provider.kx_groups = vec![rustls::crypto::ring::kx_group::X25519];
    let provider = Arc::new(provider);
    let tls = TlsConfig::builder().unversioned_rustls_crypto_provider(provider);
    Ok(tls.root_certs(RootCerts::new_with_certs(&roots)).build())
}

impl<'a> Connection<'a> {
    /// Connects with the first request.
    pub(super) fn new(edge: &'a str, tls: &TlsConfig, silence: Duration, meter: &Meter) -> Self {
        let config = Agent::config_builder()
            .tls_config(tls.clone())
            .proxy(None)
            .max_redirects(0)
            .http_status_as_error(false)
            .user_agent("")
            .accept("")
            .timeout_resolve(Some(silence))
            // TCP's handshake, then TLS's.
            .timeout_connect(Some(silence))
            .timeout_per_read(Some(silence))
            .timeout_per_write(Some(silence))
            .timeout_global(Some(REQUEST_TIME_MAX));
        let connector =
            ().chain(TcpConnector::default())
                .chain(meter.clone())
                .chain(RustlsConnector::default());
        Self {
            agent: Agent::with_parts(config.build(), connector, DefaultResolver::default()),
            edge,
            turned_uploads_down: Cell::new(false),
            revision: Cell::new(0),
        }
    }

    /// Whether the edge turned down a request that it might have served without its uploads.
    pub(super) fn turned_uploads_down(&self) -> bool {
        self.turned_uploads_down.get()
    }

    pub(super) fn send(&self, token: &str, request: &SyncRequest) -> Result<SyncReply, Error> {
        let mut response = (self.agent.post(format!("{}/v1/device/sync", self.edge)))
            .header(header::AUTHORIZATION, format!("Bearer {token}"))
            .content_type("application/octet-stream")
            .send(&request.encode()[..])
            .map_err(|cause| self.unavailable(cause))?;
        if response.status() != StatusCode::OK {
            let blames_content = matches!(response.status().as_u16(), 400 | 403 | 409 | 413 | 429);
            self.turned_uploads_down.set(blames_content && !request.uploads.is_empty());
            return Err(self.refusal(response));
        }
        let revision = response.headers().get("edges-revision");
        self.revision.set(revision.and_then(|it| it.to_str().ok()?.parse().ok()).unwrap_or(0));
        let limit = OTHER_BYTES_MAX + request.downloads.len() as u64 * PIECE_BYTES_MAX;
        // A buffer that doubled as it went would leave as much again in holes.
        let mut body =
            Vec::with_capacity(response.body().content_length().unwrap_or(0).min(limit) as usize);
        let mut reader = response.body_mut().with_config().limit(limit).reader();
        reader.read_to_end(&mut body).map_err(|cause| self.unavailable(cause))?;
        SyncReply::decode(&Bytes::from(body)).map_err(|cause| self.unavailable(cause))
    }

    pub(super) fn ask_for_edges(&self, token: &str) -> Result<Neighbourhood, Error> {
        let request = self.agent.get(format!("{}/v1/edges", self.edge));
        let response = request.header(header::AUTHORIZATION, format!("Bearer {token}")).call();
        let body = response
            .and_then(|it| it.into_body().with_config().limit(OTHER_BYTES_MAX).read_to_vec());
        let body = body.map_err(|cause| self.unavailable(cause))?;
        serde_json::from_slice(&body).map_err(|cause| self.unavailable(cause))
    }

    pub(super) fn unavailable(&self, cause: impl ToString) -> Error {
        Error::Unavailable { edge: self.edge.into(), cause: cause.to_string(), retry_after: None }
    }

    fn refusal(&self, mut response: Response<Body>) -> Error {
        let (edge, status) = (self.edge.to_owned(), response.status());
        let seconds = response.headers().get(header::RETRY_AFTER);
        let retry_after =
            seconds.and_then(|it| it.to_str().ok()?.parse().ok()).map(Duration::from_secs);
        let body = response.body_mut().with_config().limit(OTHER_BYTES_MAX).read_to_vec();
        let json: serde_json::Value =
            serde_json::from_slice(&body.unwrap_or_default()).unwrap_or_default();
        let message =
            json["error"]["message"].as_str().map_or_else(|| status.to_string(), Into::into);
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
    fn a_busy_edges_message_and_its_retry_after_are_passed_on() {
        let connection =
            Connection::new("https://a", &TlsConfig::default(), Duration::MAX, &Meter::default());
        let body = Body::builder().data(r#"{"error": {"code": "overloaded", "message": "busy"}}"#);
        let response = Response::builder().status(503).header("Retry-After", "7").body(body);
        assert!(matches!(
            connection.refusal(response.unwrap()),
            Error::Unavailable { cause, retry_after: Some(wait), .. } if cause == "busy" && wait.as_secs() == 7
        ));
    }
}
