//! A real server in this process, for the targets that lie behind its sockets.
//!
//! It lives as long as the process, so what one input writes the next one finds.

use std::{
    net::TcpStream,
    path::Path,
    process::{Child, Command, Stdio},
    sync::{Arc, LazyLock},
    time::Duration,
};

use driftwood_edge::{
    ServeOptions, Server,
    cluster::{Addresses, ClusterFolder, Profile},
};
use rustls::{
    ClientConfig, ClientConnection, RootCertStore, StreamOwned,
    crypto::CryptoProvider,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use ureq::{
    Agent,
    tls::{Certificate, RootCerts, TlsConfig},
};

use crate::library;

/// A cluster of one.
pub static ALONE: LazyLock<Served> = LazyLock::new(|| Served::start(1));
/// Edge 0 of two. The fuzzer has edge 1's certificate.
pub static PAIRED: LazyLock<Served> = LazyLock::new(|| Served::start(2));

pub struct Served {
    server: Server,
    pub agent: Agent,
    pub operator: Profile,
    link: Arc<ClientConfig>,
    _remover: Child,
}

impl Served {
    fn start(edges: u16) -> Self {
        let root = tempfile::tempdir().unwrap();
        let (app, cluster) = (root.path().join("app.sql"), root.path().join("cluster"));
        let consent = "GRANT SELECT ON browsed TO phone WITH UNMATCHED ROWS;";
        std::fs::write(&app, [library::SQL, consent].concat()).unwrap();
        let addresses = Addresses::loopback(edges.into()).unwrap();
        let folder = ClusterFolder::create(&cluster, addresses).unwrap();
        let (cluster, witness) = (Some(cluster), Some(root.path().join("witness")));
        let server = Server::start(&ServeOptions { app, cluster, witness, ..Default::default() });
        let operator = Profile::load(&folder.operator_profile_path()).unwrap();
        let link = Arc::new(link_config(&folder, edges - 1));
        let _remover = remove_at_exit(&root.keep());
        Self { server: server.unwrap(), agent: agent(&operator), operator, link, _remover }
    }

    /// A connection to the port for other edges.
    pub fn dial(&self) -> StreamOwned<ClientConnection, TcpStream> {
        let socket = TcpStream::connect(&self.server.folder().file().edges[0].peer).unwrap();
        socket.set_nodelay(true).unwrap();
        let tls = ClientConnection::new(self.link.clone(), "localhost".try_into().unwrap());
        StreamOwned::new(tls.unwrap(), socket)
    }
}

/// Starts a shell that removes `folder` once this process has ended, even in a crash.
fn remove_at_exit(folder: &Path) -> Child {
    let mut shell = Command::new("sh");
    shell.args(["-c", r#"read -r _; rm -rf "$0""#]).arg(folder);
    shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
}

fn agent(profile: &Profile) -> Agent {
    let ca = Certificate::from_pem(profile.ca.as_bytes()).unwrap();
    let tls = TlsConfig::builder().unversioned_rustls_crypto_provider(crypto());
    let tls = tls.root_certs(RootCerts::new_with_certs(&[ca])).build();
    let config = Agent::config_builder().tls_config(tls).proxy(None).http_status_as_error(false);
    config.timeout_global(Some(Duration::from_secs(30))).build().into()
}

fn link_config(folder: &ClusterFolder, seat: u16) -> ClientConfig {
    let keys = folder.path().join(format!("edges/{seat}"));
    let certificate = CertificateDer::from_pem_file(keys.join("cert.pem")).unwrap();
    let key = PrivateKeyDer::from_pem_file(keys.join("key.pem")).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(folder.ca_path()).unwrap()).unwrap();
    let config =
        ClientConfig::builder_with_provider(crypto()).with_safe_default_protocol_versions();
    let config = config.unwrap().with_root_certificates(roots);
    config.with_client_auth_cert(vec![certificate], key).unwrap()
}

#[expect(deprecated, reason = "the edge uses ring")]
fn crypto() -> Arc<CryptoProvider> {
    let kx_groups = vec![rustls::crypto::ring::kx_group::X25519];
    Arc::new(CryptoProvider { kx_groups, ..rustls::crypto::ring::default_provider() })
}
