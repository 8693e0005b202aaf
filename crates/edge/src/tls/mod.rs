//! TLS for clients, and mutual TLS for links. Only the cluster's own CA is trusted.

mod sealing;

use std::{path::Path, sync::Arc};

use driftwood_protocol::EdgeId;
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::{Resumption, verify_server_name},
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject},
    server::{NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier},
    version::TLS13,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::cluster::{self, ClusterError, ClusterFolder};

/// How much of a reply is encrypted for one write: few calls, but still within the core's cache.
pub const WRITE_BYTES: usize = 256 << 10;

/// One edge's three uses of its certificate.
pub(crate) struct Tls {
    pub clients: TlsAcceptor,
    pub accept_links: TlsAcceptor,
    pub dial_links: TlsConnector,
}

impl Tls {
    pub fn load(folder: &ClusterFolder, seat: EdgeId) -> Result<Self, ClusterError> {
        let path = folder.certificate_path(seat.0);
        let certificate: CertificateDer = read_pem(&path)?;
        if !is_issued(folder, seat) {
            let problem = format!("it does not name edge {seat}, or that edge has been replaced");
            return Err(ClusterError::Invalid(path, problem));
        }
        let (ca, key) = (read_pem(&folder.ca_path())?, read_pem(&folder.key_path(seat.0))?);
        Self::new(ca, certificate, key)
            .map_err(|error| ClusterError::Invalid(path, error.to_string()))
    }

    fn new(
        ca: CertificateDer,
        certificate: CertificateDer<'static>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let provider = Arc::new(provider());
        let mut roots = RootCertStore::empty();
        roots.add(ca)?;
        let roots = Arc::new(roots);
        let chain = vec![certificate];

        let mut clients = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain.clone(), key.clone_key())?;
        clients.alpn_protocols = vec![b"http/1.1".to_vec()];

        let edges = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let accept_links = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(edges.build()?)
            .with_single_cert(chain.clone(), key.clone_key())?;

        let mut dial_links = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        dial_links.resumption = Resumption::disabled();

        Ok(Self {
            clients: acceptor(clients),
            accept_links: acceptor(accept_links),
            dial_links: Arc::new(dial_links).into(),
        })
    }
}

/// TLS exactly as the edge in `seat` offers it to clients, so that another server can match it.
pub fn client_acceptor(folder: &ClusterFolder, seat: EdgeId) -> Result<TlsAcceptor, ClusterError> {
    Ok(Tls::load(folder, seat)?.clients)
}

/// The name that the certificate of the edge in `seat` has.
pub(crate) fn server_name(seat: EdgeId, tenure: u64) -> ServerName<'static> {
    cluster::seat_name(seat.0, tenure).try_into().expect("a seat's name is a DNS name")
}

/// Whether the folder has a certificate for the machine that it says holds `seat`.
pub(crate) fn is_issued(folder: &ClusterFolder, seat: EdgeId) -> bool {
    let certificate = read_pem(&folder.certificate_path(seat.0));
    certificate.is_ok_and(|it| vouches_for(&it, seat, folder.file().tenure(seat)))
}

/// Whether a certificate names `seat`. Who signed it is the handshake's business.
pub(crate) fn vouches_for(certificate: &CertificateDer, seat: EdgeId, tenure: u64) -> bool {
    let parsed = ParsedCertificate::try_from(certificate);
    parsed.and_then(|parsed| verify_server_name(&parsed, &server_name(seat, tenure))).is_ok()
}

/// aws-lc, whose AES is the widest. Without P-384, which costs more than three whole handshakes
/// (`journal/tls.md`). AES-128 comes first, since it takes fewer rounds.
fn provider() -> CryptoProvider {
    let mut provider = aws_lc_rs::default_provider();
    provider.kx_groups = vec![aws_lc_rs::kx_group::X25519, aws_lc_rs::kx_group::SECP256R1];
    let preferred = sealing::suite();
    provider.cipher_suites.retain(|suite| suite.suite() != preferred.suite());
    provider.cipher_suites.insert(0, preferred);
    provider
}

/// Without resumption: millions of devices that return after hours would never find a session.
fn acceptor(mut config: ServerConfig) -> TlsAcceptor {
    config.ignore_client_order = true;
    config.send_tls13_tickets = 0;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    Arc::new(config).into()
}

fn read_pem<T: PemObject>(path: &Path) -> Result<T, ClusterError> {
    T::from_pem_slice(cluster::read(path)?.as_bytes())
        .map_err(|error| ClusterError::Invalid(path.to_owned(), error.to_string()))
}
