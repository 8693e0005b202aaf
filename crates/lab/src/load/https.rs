//! HTTPS to the edges. Every connection makes a full handshake, over a [`Link`].

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use bytes::{Bytes, BytesMut};
use driftwood_device::sync::first_answer_limit;
use driftwood_edge::{
    api::{ErrorBody, ErrorCode},
    cluster::ClusterFolder,
};
use http_body_util::{BodyExt, Full};
use hyper::{
    Method, Request, Response, StatusCode,
    body::{Body, Incoming},
    client::conn::http1,
    header,
};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rustls::{
    client::WebPkiServerVerifier,
    pki_types::{CertificateDer, ServerName, pem::PemObject},
};
use tokio::io::BufReader;
use tokio_rustls::TlsConnector;
use tokio_util::task::AbortOnDropHandle;

use super::{
    link::{Link, Stream},
    verifier::Verifier,
};

const BODY_BYTES_MAX: usize = 256 << 20;
/// TLS would read the socket 4 KB at a time.
const READ_BYTES: usize = 64 << 10;
/// Thousands of downloads are open at once, and a larger buffer would not stay in a core's cache.
const BUFFER_BYTES_MAX: usize = 128 << 10;

/// Opens connections to one cluster's edges.
pub struct Https {
    tls: TlsConnector,
    addresses: Vec<String>,
}

/// One connection, closed when this is dropped.
pub struct Connection {
    host: String,
    patience: Patience,
    /// `None` once it has hung up.
    open: Option<Open>,
    /// Whether the last answer said that [`Self::leave_tls`] would be understood.
    may_leave_tls: bool,
}

struct Open {
    sender: http1::SendRequest<Full<Bytes>>,
    /// Ends once `sender` is dropped, and gives the socket.
    driver: AbortOnDropHandle<hyper::Result<Box<dyn Stream>>>,
}

/// A step fails once nothing has crossed `link` for `silence`.
#[derive(Clone)]
pub(super) struct Patience {
    pub silence: Duration,
    pub link: Arc<Link>,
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

/// A body that did not arrive whole.
pub struct CutBody {
    /// What did arrive.
    pub start: Bytes,
    pub error: CallError,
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
    roots.add(CertificateDer::from_pem_slice(
        driftwood_text::read(cluster.ca_path().as_ref())?.as_bytes(),
    )?)?;
    #[allow(deprecated, reason = "a light phone must shake hands as the device library does")]
    let mut provider = rustls::crypto::ring::default_provider();
    // The default offers P-384 first, which is slow, and which edges answer with a round trip more.
    // aws-lc's X25519 sends the same as ring's, in about half the time.
    provider.kx_groups = vec![rustls::crypto::aws_lc_rs::kx_group::X25519];
    let provider = Arc::new(provider);
    let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone());
    let mut config = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Verifier::new(verifier.build()?)))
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
        link: &Arc<Link>,
    ) -> Result<Connection, CallError> {
        self.connect_within(edge, silence, None, link).await
    }

    /// The same. With a `limit`, the handshakes get as long as in the library's first attempt.
    pub async fn connect_within(
        &self,
        edge: usize,
        silence: Duration,
        limit: Option<Duration>,
        link: &Arc<Link>,
    ) -> Result<Connection, CallError> {
        let (host, began) = (&self.addresses[edge], Instant::now());
        let patience = Patience { silence, link: link.clone() };
        let socket = unless_after(limit, patience.open(host)).await?;
        let connected_in = began.elapsed();
        let limit = limit
            .map(|it| first_answer_limit(it, connected_in).min(it.saturating_sub(connected_in)));
        let name = host.rsplit_once(':').map_or(&**host, |(name, _)| name.trim_matches(['[', ']']));
        let name = ServerName::try_from(name.to_owned()).map_err(broken)?;
        let socket = BufReader::with_capacity(READ_BYTES, socket);
        let stream = unless_after(limit, patience.within(self.tls.connect(name, socket))).await?;
        let handshake =
            http1::Builder::new().max_buf_size(BUFFER_BYTES_MAX).handshake(TokioIo::new(stream));
        let (sender, driver) = patience.within(handshake).await?;
        let driver = async move {
            let (socket, _) = driver.without_shutdown().await?.io.into_inner().into_inner();
            Ok(Box::new(socket.into_inner()) as Box<dyn Stream>)
        };
        let open = Some(Open { sender, driver: AbortOnDropHandle::new(tokio::spawn(driver)) });
        Ok(Connection { host: host.clone(), patience, open, may_leave_tls: false })
    }
}

impl Spares {
    pub fn new(edges: usize, per_edge_max: usize) -> Self {
        Self { idle: std::iter::repeat_with(Mutex::default).take(edges).collect(), per_edge_max }
    }

    /// One that the edge has not closed.
    pub fn take(&self, edge: usize) -> Option<Connection> {
        std::iter::from_fn(|| self.idle[edge].lock().pop()).find(|it| !it.is_closed())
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
    /// Hangs up, and gives the socket for a request without TLS, if the edge has offered that.
    pub(super) async fn leave_tls(&mut self) -> Option<(Box<dyn Stream>, Patience)> {
        let Open { sender, driver } = self.open.take().filter(|_| self.may_leave_tls)?;
        drop(sender);
        Some((driver.await.ok()?.ok()?, self.patience.clone()))
    }

    /// Closes it. [`Self::is_closed`] says so from then on.
    pub fn hang_up(&mut self) {
        self.open = None;
    }

    /// Whether it can take no more calls.
    pub fn is_closed(&self) -> bool {
        self.open.as_ref().is_none_or(|open| open.sender.is_closed())
    }

    /// The whole body of a successful answer.
    pub async fn call(&mut self, call: Call<'_>) -> Result<Bytes, CallError> {
        let body = self.stream(call).await?;
        self.collect(body).await
    }

    /// The body of a successful answer, as it comes.
    pub async fn stream(&mut self, call: Call<'_>) -> Result<Incoming, CallError> {
        Ok(self.respond(call).await?.into_body())
    }

    /// A successful answer, whose body is still to come.
    pub async fn respond(&mut self, call: Call<'_>) -> Result<Response<Incoming>, CallError> {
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
        let response = self.send(request.map_err(broken)?).await?;
        if response.status().is_success() {
            Ok(response)
        } else {
            Err(self.refusal(response).await.unwrap_or_else(|error| error))
        }
    }

    /// Any answer to a GET, with no token, of the bytes from `offset` on.
    pub async fn get_from(
        &mut self,
        path: &str,
        offset: u64,
    ) -> Result<Response<Incoming>, CallError> {
        let mut request = Request::builder().uri(path).header(header::HOST, &self.host);
        if offset > 0 {
            request = request.header(header::RANGE, format!("bytes={offset}-"));
        }
        self.send(request.body(Full::default()).map_err(broken)?).await
    }

    /// The next bytes of a body, unless it has ended.
    pub async fn next_chunk(&self, body: &mut Incoming) -> Result<Option<Bytes>, CallError> {
        let frame = self.patience.within(async { body.frame().await.transpose() }).await?;
        Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
    }

    async fn send(
        &mut self,
        request: Request<Full<Bytes>>,
    ) -> Result<Response<Incoming>, CallError> {
        let Open { sender, .. } = self.open.as_mut().ok_or_else(|| broken("it has hung up"))?;
        self.patience.within(sender.ready()).await?;
        let response = self.patience.within(sender.send_request(request)).await?;
        self.may_leave_tls = response.headers().contains_key("plain-after-tls");
        self.patience.note(response.status());
        Ok(response)
    }

    /// The error that an unsuccessful answer holds.
    pub async fn refusal(&self, response: Response<Incoming>) -> Result<CallError, CallError> {
        let seconds = response.headers().get(header::RETRY_AFTER);
        let retry_after = seconds.and_then(|s| s.to_str().ok()?.parse().ok());
        let body = self.collect(response.into_body()).await?;
        let ErrorBody { error } = serde_json::from_slice(&body).map_err(broken)?;
        let retry_after = retry_after.map(Duration::from_secs);
        Ok(CallError::Refused { code: error.code, message: error.message, retry_after })
    }

    async fn collect(&self, body: Incoming) -> Result<Bytes, CallError> {
        self.collect_some(body).await.map_err(|cut| cut.error)
    }

    /// All of a body, or as much as arrived.
    pub async fn collect_some(&self, mut body: Incoming) -> Result<Bytes, CutBody> {
        let expected = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        let mut whole = BytesMut::with_capacity(expected.min(BODY_BYTES_MAX));
        let error = loop {
            match self.next_chunk(&mut body).await {
                Ok(None) => return Ok(whole.freeze()),
                Ok(Some(chunk)) if whole.len() <= BODY_BYTES_MAX => whole.extend_from_slice(&chunk),
                Ok(Some(_)) => break broken("the answer has no end"),
                Err(error) => break error,
            }
        };
        Err(CutBody { start: whole.freeze(), error })
    }
}

async fn unless_after<T>(
    limit: Option<Duration>,
    step: impl Future<Output = Result<T, CallError>>,
) -> Result<T, CallError> {
    match limit {
        Some(limit) => tokio::time::timeout(limit, step).await.unwrap_or(Err(CallError::Silence)),
        None => step.await,
    }
}

/// A failure of the connection, or of what came over it.
pub fn broken(error: impl ToString) -> CallError {
    CallError::Broken(error.to_string())
}

impl Patience {
    pub fn note(&self, status: StatusCode) {
        use StatusCode as Code;
        let is_refusal = matches!(status, Code::SERVICE_UNAVAILABLE | Code::TOO_MANY_REQUESTS);
        self.link.was_refused.fetch_or(is_refusal, Relaxed);
        self.link.was_answered.fetch_or(status.is_success(), Relaxed);
    }

    pub async fn open(&self, host: &str) -> Result<impl Stream + use<>, CallError> {
        self.within(self.link.open(host)).await
    }

    pub async fn within<T, E: ToString>(
        &self,
        step: impl Future<Output = Result<T, E>>,
    ) -> Result<T, CallError> {
        tokio::select! {
            biased;
            done = step => done.map_err(broken),
            () = self.link.silent_for(self.silence) => Err(CallError::Silence),
        }
    }
}
