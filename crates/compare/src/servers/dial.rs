//! A phone's connection to a system other than Driftwood.
//!
//! Invariant: the handshake is the one that a phone makes with an edge: in full, with X25519, a
//! P-256 certificate and AES-128-GCM. A server that settles on any other is refused.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::Context;
use driftwood_edge::cluster::ClusterFolder;
use driftwood_lab::load::{https::connector, link::Meter};
use rustls::{CipherSuite, HandshakeKind, pki_types::ServerName};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
};
use tokio_rustls::TlsConnector;
use tokio_util::io::{InspectReader, InspectWriter};

const START_MAX: Duration = Duration::from_secs(60);

/// Opens connections to the addresses in one folder of keys.
#[derive(Clone)]
pub struct Dialer {
    /// For servers that ask for one. Any user of the machine can reach loopback.
    pub password: u128,
    tls: TlsConnector,
    addresses: Arc<[String]>,
}

impl Dialer {
    pub fn new(keys: &ClusterFolder) -> anyhow::Result<Self> {
        let addresses = keys.file().edges.iter().map(|edge| edge.client.clone()).collect();
        Ok(Self { password: rand::random(), tls: connector(keys)?, addresses })
    }

    /// A connection without TLS yet.
    pub async fn open(&self, edge: usize) -> anyhow::Result<TcpStream> {
        let socket = TcpStream::connect(&self.addresses[edge]).await?;
        socket.set_nodelay(true)?;
        // At tens of thousands a second, closed connections that linger would use up the ports.
        socket.set_zero_linger()?;
        Ok(socket)
    }

    /// Shakes hands, and counts the bytes from there on.
    pub async fn secure(
        &self,
        socket: TcpStream,
        meter: &Arc<Meter>,
    ) -> anyhow::Result<impl AsyncRead + AsyncWrite + Send + Unpin + use<>> {
        let name = ServerName::from(socket.peer_addr()?.ip());
        let (down, up) = (meter.clone(), meter.clone());
        let count_up = move |sent: &[u8]| _ = up.up.fetch_add(sent.len() as u64, Relaxed);
        let count_down = move |got: &[u8]| _ = down.down.fetch_add(got.len() as u64, Relaxed);
        let socket = InspectReader::new(InspectWriter::new(socket, count_up), count_down);
        let stream = self.tls.connect(name, socket).await?;
        let session = stream.get_ref().1;
        let agreed =
            (session.handshake_kind(), session.negotiated_cipher_suite().map(|it| it.suite()));
        let expected = (Some(HandshakeKind::Full), Some(CipherSuite::TLS13_AES_128_GCM_SHA256));
        anyhow::ensure!(agreed == expected, "the handshake is not an edge's: {agreed:?}");
        Ok(stream)
    }
}

/// Tries `attempt` until it works, as it should once a server has started.
pub async fn once_started<T>(attempt: impl AsyncFn() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let deadline = Instant::now() + START_MAX;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            outcome => return outcome.context("a server did not start"),
        }
    }
}
