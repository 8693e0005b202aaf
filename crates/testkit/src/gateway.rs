//! A TLS terminator in front of an edge, as nginx or a cloud's load balancer is.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::{fs, thread};

use rustls::crypto::{CryptoProvider, SupportedKxGroup, ring};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use rustls::{ServerConfig, ServerConnection, StreamOwned, SupportedProtocolVersion};
use ureq::http::Request;

use crate::{Edges, url_of};

/// How a terminator behaves. By default it passes everything on.
#[derive(Clone)]
pub struct Gateway {
    /// A status and a body with which it answers everything itself.
    pub answer: Option<(u16, &'static str)>,
    /// A larger body gets 413.
    pub body_bytes_max: usize,
    /// The versions of TLS that it takes.
    pub versions: Vec<&'static SupportedProtocolVersion>,
    /// The key exchanges that it takes.
    pub groups: Vec<&'static dyn SupportedKxGroup>,
    /// How many it has had, in all its copies.
    pub requests: Arc<AtomicUsize>,
}

impl Default for Gateway {
    fn default() -> Self {
        Self {
            answer: None,
            body_bytes_max: usize::MAX,
            versions: rustls::ALL_VERSIONS.into(),
            groups: vec![ring::kx_group::X25519, ring::kx_group::SECP256R1],
            requests: Arc::default(),
        }
    }
}

impl Gateway {
    /// One that passes nothing on.
    pub fn answering(status: u16, body: &'static str) -> Self {
        Self { answer: Some((status, body)), ..Self::default() }
    }

    /// Runs it before edge 0, with that edge's certificate, and gives its URL.
    pub fn start(&self, cluster: &Edges) -> String {
        let chain =
            CertificateDer::pem_file_iter(cluster.folder.path().join("edges/0/cert.pem")).unwrap();
        let key =
            PrivateKeyDer::from_pem_file(cluster.folder.path().join("edges/0/key.pem")).unwrap();
        #[allow(deprecated, reason = "devices use ring")]
        let provider =
            CryptoProvider { kx_groups: self.groups.clone(), ..ring::default_provider() };
        let tls = ServerConfig::builder_with_provider(provider.into())
            .with_protocol_versions(&self.versions)
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(chain.map(Result::unwrap).collect(), key);
        let (tls, listener) = (Arc::new(tls.unwrap()), TcpListener::bind("127.0.0.1:0").unwrap());
        let ca = fs::read_to_string(cluster.folder.path().join("ca.pem")).unwrap();
        let config =
            ureq::Agent::config_builder().tls_config(driftwood_dial::trusting(&ca).unwrap());
        let agent: ureq::Agent = config.proxy(None).http_status_as_error(false).build().into();
        let (url, edge, gateway) = (url_of(&listener), cluster.url(0), self.clone());
        thread::spawn(move || {
            for socket in listener.incoming().map(Result::unwrap) {
                let stream = StreamOwned::new(ServerConnection::new(tls.clone()).unwrap(), socket);
                let (gateway, agent, edge) = (gateway.clone(), agent.clone(), edge.clone());
                let mut stream = BufReader::new(stream);
                thread::spawn(move || while gateway.serve(&mut stream, &agent, &edge).is_ok() {});
            }
        });
        url
    }

    fn serve(
        &self,
        stream: &mut BufReader<StreamOwned<ServerConnection, TcpStream>>,
        agent: &ureq::Agent,
        edge: &str,
    ) -> io::Result<()> {
        let head = stream.lines().take_while(|line| !line.as_ref().is_ok_and(String::is_empty));
        let head: Vec<_> = head.collect::<Result<_, _>>()?;
        let (first, headers) = head.split_first().ok_or(io::ErrorKind::UnexpectedEof)?;
        let words = Vec::from_iter(first.split(' '));
        let mut request = Request::builder().method(words[0]).uri(format!("{edge}{}", words[1]));
        let mut body = Vec::new();
        for (name, value) in headers.iter().filter_map(|line| line.split_once(": ")) {
            match name {
                "content-length" => body.resize(value.parse().unwrap(), 0),
                "authorization" => request = request.header(name, value),
                _ => {}
            }
        }
        stream.read_exact(&mut body)?;
        self.requests.fetch_add(1, SeqCst);
        let too_large = (body.len() > self.body_bytes_max).then_some((413, "<html>"));
        let (status, body) = match self.answer.or(too_large) {
            Some((status, body)) => (status, body.into()),
            None => {
                let mut reply = agent.run(request.body(body).unwrap()).map_err(io::Error::other)?;
                (reply.status().as_u16(), reply.body_mut().read_to_vec().map_err(io::Error::other)?)
            }
        };
        let head = format!("HTTP/1.1 {status} \r\ncontent-length: {}\r\n\r\n", body.len());
        stream.get_mut().write_all(&[head.into_bytes(), body].concat())
    }
}
