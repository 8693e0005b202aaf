//! HTTPS to the edges. Every connection makes a full handshake, and counts its bytes.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::{Bytes, BytesMut};
use driftwood_edge::{
    api::{ErrorBody, ErrorCode},
    cluster::ClusterFolder,
};
use http_body_util::{BodyExt, Full};
use hyper::{
    Method, Request, Response,
    body::{Body, Incoming},
    client::conn::http1,
    header,
};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rustls::pki_types::{CertificateDer, ServerName, pem::PemObject};
use tokio::{io::BufReader, net::TcpStream};
use tokio_rustls::TlsConnector;
use tokio_util::{
    io::{InspectReader, InspectWriter},
    task::AbortOnDropHandle,
};

const BODY_BYTES_MAX: usize = 256 << 20;
/// TLS would read the socket 4 KB at a time.
const READ_BYTES: usize = 64 << 10;

/// Opens connections to one cluster's edges.
pub struct Https {
    tls: TlsConnector,
    addresses: Vec<String>,
}

/// One connection, closed when this is dropped.
pub struct Connection {
    sender: http1::SendRequest<Full<Bytes>>,
    host: String,
    silence: Duration,
    _driver: AbortOnDropHandle<hyper::Result<()>>,
}

/// Open connections that wait for their next call.
pub struct Spares {
    /// By edge.
    idle: Vec<Mutex<Vec<Connection>>>,
    per_edge_max: usize,
}

/// What to send.
pub struct Call<'a> {
    /// The path and query.
    pub path: &'a str,
    /// The bearer token.
    pub token: &'a str,
    /// The media type and body of a POST; `None` for a GET.
    pub body: Option<(&'static str, Bytes)>,
}

/// Bytes that crossed some sockets, TLS included.
#[derive(Debug, Default)]
pub struct Meter {
    /// Received.
    pub down: AtomicU64,
    /// Sent.
    pub up: AtomicU64,
}

/// Why a call has no answer.
#[derive(Debug, thiserror::Error)]
pub enum CallError {
    /// The edge said nothing for too long.
    #[error("silence")]
    Silence,
    /// The connection failed.
    #[error("{0}")]
    Broken(String),
    /// The edge answered with an error.
    #[error("{code:?}: {message}")]
    Refused {
        /// Its kind.
        code: ErrorCode,
        /// Its text.
        message: String,
        /// When the edge says to try again.
        retry_after: Option<Duration>,
    },
}

/// Shakes hands as a phone does. Trusts only the cluster's own CA.
pub fn connector(cluster: &ClusterFolder) -> anyhow::Result<TlsConnector> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(cluster.ca_path())?)?;
    #[allow(deprecated, reason = "a light phone must shake hands as the device library does")]
    let mut provider = rustls::crypto::ring::default_provider();
    // The default offers P-384 first, which is slow, and which edges answer with a round trip more.
    provider.kx_groups = vec![rustls::crypto::ring::kx_group::X25519];
    let provider = Arc::new(provider);
    let mut config = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.resumption = rustls::client::Resumption::disabled();
    Ok(Arc::new(config).into())
}

impl Https {
    pub fn new(cluster: &ClusterFolder) -> anyhow::Result<Self> {
        let addresses = cluster.file().edges.iter().map(|edge| edge.client.clone()).collect();
        Ok(Self { tls: connector(cluster)?, addresses })
    }

    /// Connects. This step, and each later one, fails after `silence` without progress.
    pub async fn connect(
        &self,
        edge: usize,
        silence: Duration,
        meter: &Arc<Meter>,
    ) -> Result<Connection, CallError> {
        let host = self.addresses[edge].clone();
        let socket = within(silence, TcpStream::connect(&host)).await?;
        socket.set_nodelay(true).map_err(broken)?;
        let name = host.rsplit_once(':').map_or(&*host, |(name, _)| name.trim_matches(['[', ']']));
        let name = ServerName::try_from(name.to_owned()).map_err(broken)?;
        let (down, up) = (meter.clone(), meter.clone());
        let socket = InspectWriter::new(socket, move |sent: &[u8]| {
            up.up.fetch_add(sent.len() as u64, Relaxed);
        });
        let socket = InspectReader::new(socket, move |received: &[u8]| {
            down.down.fetch_add(received.len() as u64, Relaxed);
        });
        let socket = BufReader::with_capacity(READ_BYTES, socket);
        let stream = within(silence, self.tls.connect(name, socket)).await?;
        let (sender, driver) = within(silence, http1::handshake(TokioIo::new(stream))).await?;
        let _driver = AbortOnDropHandle::new(tokio::spawn(driver));
        Ok(Connection { sender, host, silence, _driver })
    }
}

impl Spares {
    pub fn new(edges: usize, per_edge_max: usize) -> Self {
        Self { idle: std::iter::repeat_with(Mutex::default).take(edges).collect(), per_edge_max }
    }

    /// One that the edge has not closed.
    pub fn take(&self, edge: usize) -> Option<Connection> {
        std::iter::from_fn(|| self.idle[edge].lock().pop()).find(|it| !it.sender.is_closed())
    }

    /// Keeps it, if there is room.
    pub fn keep(&self, edge: usize, connection: Connection) {
        let mut idle = self.idle[edge].lock();
        idle.push(connection);
        idle.truncate(self.per_edge_max);
    }

    /// Closes them all.
    pub fn clear(&self) {
        self.idle.iter().for_each(|idle| idle.lock().clear());
    }
}

impl Connection {
    /// The whole body of a successful answer.
    pub async fn call(&mut self, call: Call<'_>) -> Result<Bytes, CallError> {
        let body = self.stream(call).await?;
        self.collect(body).await
    }

    /// The body of a successful answer, as it comes.
    pub async fn stream(&mut self, call: Call<'_>) -> Result<Incoming, CallError> {
        let request = Request::builder()
            .uri(call.path)
            .header(header::HOST, &self.host)
            .header(header::AUTHORIZATION, format!("Bearer {}", call.token));
        let request = match call.body {
            Some((media_type, body)) => request
                .method(Method::POST)
                .header(header::CONTENT_TYPE, media_type)
                .body(Full::new(body)),
            None => request.body(Full::default()),
        };
        within(self.silence, self.sender.ready()).await?;
        let response = self.sender.send_request(request.map_err(broken)?);
        let response = within(self.silence, response).await?;
        if response.status().is_success() {
            Ok(response.into_body())
        } else {
            Err(self.refusal(response).await.unwrap_or_else(|error| error))
        }
    }

    async fn refusal(&self, response: Response<Incoming>) -> Result<CallError, CallError> {
        let seconds = response.headers().get(header::RETRY_AFTER);
        let retry_after = seconds.and_then(|s| s.to_str().ok()?.parse().ok());
        let body = self.collect(response.into_body()).await?;
        let ErrorBody { error } = serde_json::from_slice(&body).map_err(broken)?;
        let retry_after = retry_after.map(Duration::from_secs);
        Ok(CallError::Refused { code: error.code, message: error.message, retry_after })
    }

    async fn collect(&self, mut body: Incoming) -> Result<Bytes, CallError> {
        let expected = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        let mut whole = BytesMut::with_capacity(expected.min(BODY_BYTES_MAX));
        while let Some(frame) =
            within(self.silence, async { body.frame().await.transpose() }).await?
        {
            whole.extend_from_slice(frame.data_ref().map_or(&[], |data| data));
            if whole.len() > BODY_BYTES_MAX {
                return Err(broken("the answer has no end"));
            }
        }
        Ok(whole.freeze())
    }
}

/// A failure of the connection, or of what came over it.
pub fn broken(error: impl ToString) -> CallError {
    CallError::Broken(error.to_string())
}

async fn within<T, E: ToString>(
    silence: Duration,
    step: impl Future<Output = Result<T, E>>,
) -> Result<T, CallError> {
    tokio::time::timeout(silence, step).await.map_err(|_| CallError::Silence)?.map_err(broken)
}
