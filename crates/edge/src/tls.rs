//! TLS for clients, and mutual TLS for links. Only the cluster's own CA is trusted.

use std::{sync::Arc, time::Duration};

use driftwood_protocol::EdgeId;
use rustls::{
    ClientConfig, CommonState, RootCertStore, ServerConfig,
    client::{Resumption, verify_server_name},
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::{NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier},
    sign::CertifiedKey,
    time_provider::TimeProvider,
    version::TLS13,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::{
    cluster::{self, ClusterError, ClusterFolder, Credentials},
    keyring::Keyring,
    link_chains::{LinkChains, NamingVerifier},
};

/// In the handshake of a link: the dialler wants only the seal keys.
pub(crate) const SEAL_KEYS_ALPN: &[u8] = b"driftwood-seal-keys";
/// In the handshake of a link: the dialler wants only the charter's rules.
pub(crate) const RULES_ALPN: &[u8] = b"driftwood-rules";
/// In the handshake of a link: the dialler wants only to tell of a webhook's queue.
pub(crate) const WEBHOOKS_ALPN: &[u8] = b"driftwood-webhooks";

/// How much of a reply is encrypted for one write. Each slow reader holds this much.
pub(crate) const WRITE_BYTES: usize = 32 << 10;

/// In PEM: more than a CA's introductions take. A stolen edge may have padded an endorsement, and a
/// handshake fails beyond 64 KiB.
pub(crate) const INTRODUCTIONS_BYTES_MAX: usize = 48 << 10;

/// How many distant introductions a handshake has beside those.
const DISTANT_SHOWN_MAX: usize = 32;

/// One edge's three uses of its certificate.
#[derive(Clone)]
pub(crate) struct Tls {
    pub certificate: Arc<CertificateDer<'static>>,
    pub clients: TlsAcceptor,
    accept_links: ServerConfig,
    certified: CertifiedKey,
    distant_introductions: Arc<[CertificateDer<'static>]>,
    /// For machines that no chain through the present CA can convince. As a rule it is empty.
    oldest_chain: Vec<CertificateDer<'static>>,
    pub dial_links: TlsConnector,
    /// Shows no certificate, and so gets only the other edge's greeting, and its word if this one is out.
    pub dial_unnamed: TlsConnector,
}

/// Edges check certificates at a fixed time, since those of earlier versions are good only from 1975.
#[derive(Debug)]
struct AnyTime;

impl AnyTime {
    const NOW: UnixTime = UnixTime::since_unix_epoch(Duration::from_secs(1 << 30));
}

impl TimeProvider for AnyTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(Self::NOW)
    }
}

impl Tls {
    /// Fails unless the certificate is for this tenure of this seat, and the CA stands behind it.
    pub fn new(
        credentials: &Credentials,
        seat: EdgeId,
        tenure: u64,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        if !names(&credentials.key, seat, tenure) {
            Err(format!(
                "its certificate does not name edge {seat}, or that edge has been replaced"
            ))?;
        }
        let ca = CertificateDer::from_pem_slice(credentials.ca.as_bytes())?;
        let key = PrivateKeyDer::from_pem_slice(credentials.key.as_bytes())?;
        let chain = CertificateDer::pem_slice_iter(credentials.key.as_bytes());
        let chain: Vec<_> = chain.collect::<Result<_, _>>()?;
        let provider = Arc::new(provider());
        let mut roots = RootCertStore::empty();
        roots.add(ca)?;
        let roots = Arc::new(roots);

        let clients = for_clients(chain.clone(), key.clone_key())?;
        let certificate = Arc::new(chain[0].clone());
        let certified = CertifiedKey::from_der(chain.clone(), key.clone_key(), &provider)?;

        let edges = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        // A caller without a certificate is greeted, and then turned away.
        let edges = edges.allow_unauthenticated().build()?;
        edges.verify_client_cert(&chain[0], &chain[1..], AnyTime::NOW)?;
        let mut accept_links =
            ServerConfig::builder_with_details(provider.clone(), Arc::new(AnyTime))
                .with_protocol_versions(&[&TLS13])?
                .with_client_cert_verifier(edges)
                .with_single_cert(chain.clone(), key.clone_key())?;
        accept_links.alpn_protocols =
            vec![SEAL_KEYS_ALPN.to_vec(), RULES_ALPN.to_vec(), WEBHOOKS_ALPN.to_vec()];

        let verifier = NamingVerifier::new(roots, provider.clone())?;
        let dialler = ClientConfig::builder_with_details(provider, Arc::new(AnyTime))
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier));
        let mut dial_unnamed = dialler.clone().with_no_client_auth();
        dial_unnamed.resumption = Resumption::disabled();
        let mut dial_links = dialler.with_client_auth_cert(chain, key)?;
        dial_links.resumption = Resumption::disabled();

        Ok(Self {
            certificate,
            clients,
            accept_links,
            certified,
            distant_introductions: chain_in(&cluster::distant_introductions_in(&credentials.key))
                .into(),
            oldest_chain: chain_in(&cluster::oldest_chain_in(&credentials.key)),
            dial_links: Arc::new(dial_links).into(),
            dial_unnamed: Arc::new(dial_unnamed).into(),
        })
    }

    /// Also shows the introductions in the `proofs` of endorsements, which outlast a rotation. So a
    /// machine that trusts a former CA can still be told that it is out. Of the more distant ones each
    /// handshake has another run, and such a machine dials until it meets its own.
    pub fn link_acceptor<'a>(&self, proofs: impl Iterator<Item = &'a str>) -> TlsAcceptor {
        let (mut certified, mut bytes) = (self.certified.clone(), 0);
        let proofs = proofs.take_while(|proof| {
            bytes += proof.len();
            bytes <= INTRODUCTIONS_BYTES_MAX
        });
        let all = &self.distant_introductions;
        let first = rand::random_range(0..all.len().max(1));
        let distant = all[first..].iter().chain(&all[..first]).take(DISTANT_SHOWN_MAX).cloned();
        let near = proofs.flat_map(|proof| chain_in(proof).into_iter().skip(1));
        for introduction in near.chain(distant) {
            if !certified.cert.contains(&introduction) {
                certified.cert.push(introduction);
            }
        }
        let mut config = self.accept_links.clone();
        config.cert_resolver = Arc::new(LinkChains::new(certified, &self.oldest_chain));
        acceptor(config)
    }
}

/// TLS for the HTTP API. Fails unless `key` is that of the first certificate.
pub(crate) fn for_clients(
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<TlsAcceptor, rustls::Error> {
    let mut config = ServerConfig::builder_with_details(provider().into(), Arc::new(AnyTime))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)?;
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    Ok(acceptor(config))
}

/// Whether `proof` shows that the CA whose certificate is `ca`, or one that it has introduced, asks
/// for `subject`.
pub fn is_endorsed(ca: &str, subject: &[u8], proof: &str) -> bool {
    let chain = chain_in(proof);
    let Some((first, introductions)) = chain.split_first() else { return false };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(CertificateDer::from_pem_slice(ca.as_bytes()));
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider().into());
    let name = cluster::endorsement_name(subject);
    // An edge's certificate is public, and could be made to name this too, but not only this.
    webpki::EndEntityCert::try_from(first).is_ok_and(|it| it.valid_dns_names().eq([&*name]))
        && verifier
            .build()
            .is_ok_and(|it| it.verify_client_cert(first, introductions, AnyTime::NOW).is_ok())
}

/// An endorsement's certificate, and then the introductions of the CA that signed it.
fn chain_in(proof: &str) -> Vec<CertificateDer<'static>> {
    CertificateDer::pem_slice_iter(proof.replace('|', "\n").as_bytes()).flatten().collect()
}

/// TLS exactly as the edge in `seat` offers it to clients, so that another server can match it.
pub fn client_acceptor(folder: &ClusterFolder, seat: EdgeId) -> Result<TlsAcceptor, ClusterError> {
    let (_, charter) = tokio::sync::watch::channel(Arc::default());
    Ok(Keyring::load(folder, seat, charter)?.keys().tls.clients.clone())
}

/// The name that the certificate of the edge in `seat` has.
pub(crate) fn server_name(seat: EdgeId, tenure: u64) -> ServerName<'static> {
    cluster::seat_name(seat.0, tenure).try_into().expect("a seat's name is a DNS name")
}

/// Whether the first certificate in `pem` names this tenure of `seat`.
pub(crate) fn names(pem: &str, seat: EdgeId, tenure: u64) -> bool {
    CertificateDer::from_pem_slice(pem.as_bytes()).is_ok_and(|it| vouches_for(&it, seat, tenure))
}

/// Whether the first certificate in `pem` is good for `host`.
pub(crate) fn names_host(pem: &str, host: &str) -> bool {
    let certificate = CertificateDer::from_pem_slice(pem.as_bytes());
    certificate.is_ok_and(|it| host.try_into().is_ok_and(|name| is_for(&it, &name)))
}

/// The generation of the certificate that the other end of `connection` has shown.
pub(crate) fn generation(connection: &CommonState) -> u32 {
    generation_in(connection.peer_certificates().and_then(<[_]>::first))
}

/// The generation of the first certificate in `pem`.
pub(crate) fn generation_of(pem: &str) -> u32 {
    generation_in(CertificateDer::from_pem_slice(pem.as_bytes()).ok().as_ref())
}

/// What the charter calls the CA whose certificate is `pem`. Empty if that is no certificate.
pub(crate) fn authority_fingerprint(pem: &str) -> String {
    let certificate = CertificateDer::from_pem_slice(pem.as_bytes()).ok();
    let anchor = certificate.as_ref().and_then(|it| webpki::anchor_from_trusted_cert(it).ok());
    anchor.map(|it| cluster::fingerprint(&it.subject_public_key_info)).unwrap_or_default()
}

fn generation_in(certificate: Option<&CertificateDer>) -> u32 {
    let parsed = certificate.and_then(|it| webpki::EndEntityCert::try_from(it).ok());
    parsed.and_then(|it| it.valid_dns_names().find_map(cluster::generation_named)).unwrap_or(0)
}

/// Whether a certificate names `seat`. Who signed it is the handshake's business.
pub(crate) fn vouches_for(certificate: &CertificateDer, seat: EdgeId, tenure: u64) -> bool {
    is_for(certificate, &server_name(seat, tenure))
}

/// Whether a certificate is good for the host `name`.
pub(crate) fn is_for(certificate: &CertificateDer, name: &ServerName) -> bool {
    let parsed = ParsedCertificate::try_from(certificate);
    parsed.and_then(|parsed| verify_server_name(&parsed, name)).is_ok()
}

/// aws-lc, whose AES is the widest. Without P-384, which costs more than three whole handshakes
/// (`journal/tls.md`). AES-128 comes first, since it takes fewer rounds.
fn provider() -> CryptoProvider {
    let mut provider = aws_lc_rs::default_provider();
    provider.kx_groups = vec![aws_lc_rs::kx_group::X25519, aws_lc_rs::kx_group::SECP256R1];
    let preferred = aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
    provider.cipher_suites.sort_by_key(|suite| *suite != preferred);
    provider
}

/// Without resumption: millions of devices that return after hours would never find a session.
fn acceptor(mut config: ServerConfig) -> TlsAcceptor {
    config.ignore_client_order = true;
    config.send_tls13_tickets = 0;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    Arc::new(config).into()
}
