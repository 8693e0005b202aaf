//! A certificate from a public CA, for browsers and other clients that lack the cluster's `ca.pem`.
//!
//! Devices and commands trust only the cluster's CA, and must still reach the same port by the same
//! name. They offer no ALPN, and browsers always do, so that tells them apart.

use std::{
    error::Error,
    io,
    path::{Path, PathBuf},
    sync::{Arc, PoisonError, RwLock},
    time::Duration,
};

use driftwood_api::files;
use rustls::{
    ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject},
    server::{Acceptor, ClientHello},
};
use tokio::task::spawn_blocking;
use tokio_rustls::{LazyConfigAcceptor, server::TlsStream};

use crate::{
    ServeError,
    cluster::ClusterError,
    socket::Socket,
    tls::{self, Tls},
};

/// How often the files are read again, so that a renewal needs no restart.
const READ_EVERY: Duration = Duration::from_secs(2);

/// The files of `--tls-cert` and `--tls-key`, as they last were when they were sound.
pub(crate) struct PublicCertificate {
    chain_path: PathBuf,
    key_path: PathBuf,
    loaded: RwLock<Arc<Loaded>>,
}

struct Loaded {
    chain: Vec<CertificateDer<'static>>,
    config: Arc<ServerConfig>,
}

impl PublicCertificate {
    pub fn load(chain_path: PathBuf, key_path: PathBuf) -> Result<Arc<Self>, ServeError> {
        let loaded = RwLock::new(Loaded::read(&chain_path, &key_path)?.into());
        Ok(Arc::new(Self { chain_path, key_path, loaded }))
    }

    /// Takes up renewed files. Unsound ones, as between the writes of the two, are passed over.
    pub async fn keep_current(self: Arc<Self>) {
        let mut last_error = String::new();
        loop {
            tokio::time::sleep(READ_EVERY).await;
            let this = self.clone();
            match spawn_blocking(move || Loaded::read(&this.chain_path, &this.key_path)).await {
                Ok(Ok(loaded)) => {
                    *self.loaded.write().unwrap_or_else(PoisonError::into_inner) = loaded.into();
                    last_error.clear();
                }
                Ok(Err(error)) if error.to_string() != last_error => {
                    tracing::warn!(%error, "keeping the last public certificate");
                    last_error = error.to_string();
                }
                _ => {}
            }
        }
    }

    /// Shakes hands under this certificate or under the edge's `own`.
    pub async fn accept(&self, socket: Socket, own: &Tls) -> io::Result<TlsStream<Socket>> {
        let handshake = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        let loaded = self.loaded.read().unwrap_or_else(PoisonError::into_inner).clone();
        let is_public = loaded.suits(&handshake.client_hello(), own);
        let config = if is_public { &loaded.config } else { own.clients.config() };
        handshake.into_stream(config.clone()).await
    }
}

impl Loaded {
    fn read(chain_path: &Path, key_path: &Path) -> Result<Self, ServeError> {
        let failed = |path: &Path, why: &dyn Error| {
            ServeError::PublicCertificate(path.to_owned(), why.to_string())
        };
        let read = |path| files::read(path).map(String::into_bytes).map_err(ClusterError::from);
        let (chain, key) = (read(chain_path)?, read(key_path)?);
        // The first is asked for alone, since a file that has none would give an empty chain.
        let chain = CertificateDer::from_pem_slice(&chain)
            .and_then(|_| CertificateDer::pem_slice_iter(&chain).collect::<Result<Vec<_>, _>>())
            .map_err(|error| failed(chain_path, &error))?;
        let key = PrivateKeyDer::from_pem_slice(&key).map_err(|error| failed(key_path, &error))?;
        let clients = tls::for_clients(chain.clone(), key).map_err(|it| failed(key_path, &it))?;
        Ok(Self { chain, config: clients.config().clone() })
    }

    fn suits(&self, hello: &ClientHello, own: &Tls) -> bool {
        let name = hello.server_name().and_then(|name| ServerName::try_from(name).ok());
        name.is_some_and(|name| {
            tls::is_for(&self.chain[0], &name)
                && (hello.alpn().is_some() || !tls::is_for(&own.certificate, &name))
        })
    }
}
