//! The parts of a blocking HTTP client that every user of one needs alike.

use std::sync::Arc;

use rustls::crypto::ring::kx_group::{SECP256R1, SECP384R1, X25519};
use ureq::{
    Agent, Error, Proxy, ProxyProtocol,
    config::Config,
    http::Uri,
    tls::{PemItem, RootCerts, TlsConfig, TlsConfigBuilder},
    unversioned::{
        resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver},
        transport::{
            ConnectProxyConnector, ConnectionDetails, Connector, Either, NextTimeout,
            RustlsConnector, TcpConnector, Transport,
        },
    },
};

use crate::Names;

/// The environment variable that names a proxy for commands, the Rust client, and an edge's
/// requests to token issuers. `HTTPS_PROXY` is not used, since it is seldom meant for a cluster.
pub const PROXY_VARIABLE: &str = "DRIFTWOOD_PROXY";

/// The URL in [`PROXY_VARIABLE`], if any.
pub fn proxy_from_environment() -> Option<String> {
    std::env::var(PROXY_VARIABLE).ok().filter(|url| !url.is_empty())
}

/// The proxy at `url`. It is asked to tunnel plain HTTP too, and so has no say in what it carries.
/// The error does not repeat the URL, which may hold a password.
pub fn tunnel(url: &str) -> Result<Proxy, &'static str> {
    const WRONG: &str = "write the proxy's URL as http://HOST:PORT or \
        http://USER:PASSWORD@HOST:PORT, and percent-encode any of / ? # % in the password";
    let is_plain = |it: &Proxy| it.protocol() == ProxyProtocol::Http && it.uri().path() == "/";
    let given = Proxy::new(url).ok().filter(is_plain).ok_or(WRONG)?;
    let mut proxy = Proxy::builder(ProxyProtocol::Http).host(given.host()).port(given.port());
    if let Some(user) = given.username() {
        proxy = proxy.username(user).password(given.password().unwrap_or_default());
    }
    proxy.force_tunnel(true).build().map_err(|_| WRONG)
}

/// TLS that edges and the usual terminators take, with no roots yet.
pub fn tls_settings() -> TlsConfigBuilder {
    // Named, because the application may have enabled another provider too.
    #[allow(
        deprecated,
        reason = "ring has no post-quantum key exchange, but is small and portable"
    )]
    let mut provider = rustls::crypto::ring::default_provider();
    // Only the first gets a key share, and edges take it. A terminator that lacks it asks for another,
    // and TLS 1.2 needs the curve of the server's certificate in this list.
    provider.kx_groups = vec![X25519, SECP256R1, SECP384R1];
    TlsConfig::builder().unversioned_rustls_crypto_provider(Arc::new(provider))
}

/// TLS that trusts the certificates in `pem`, and no others. `None` if it has none.
pub fn trusting(pem: &str) -> Option<TlsConfig> {
    let certificate = |item| match item {
        Ok(PemItem::Certificate(certificate)) => Some(certificate),
        _ => None,
    };
    let pem = pem.trim_start_matches('\u{feff}');
    let roots: Vec<_> = ureq::tls::parse_pem(pem.as_bytes()).filter_map(certificate).collect();
    let tls = tls_settings().root_certs(RootCerts::new_with_certs(&roots));
    (!roots.is_empty()).then(|| tls.build())
}

impl Names {
    /// An agent that resolves and connects with these names. Give `config` no limit for resolving.
    pub fn agent(&self, config: Config) -> Agent {
        let connector = self.tcp_connector().chain(RustlsConnector::default());
        Agent::with_parts(config, connector, self.clone())
    }

    /// The layers of an agent below TLS, for one that puts another in between.
    pub fn tcp_connector(&self) -> impl Connector + use<> {
        ().chain(ConnectProxyConnector::default()).chain(self.clone())
    }

    /// [`Self::note_failure`], for the host of `url`.
    pub fn note_failure_at(&self, url: &str) {
        if let Some(host) = url.parse().ok().as_ref().and_then(host_and_port) {
            self.note_failure(&host);
        }
    }
}

fn host_and_port(uri: &Uri) -> Option<String> {
    DefaultResolver::host_and_port(uri.scheme()?, uri.authority()?)
}

impl Resolver for Names {
    fn resolve(&self, uri: &Uri, _: &Config, _: NextTimeout) -> Result<ResolvedSocketAddrs, Error> {
        let host = host_and_port(uri).ok_or_else(|| Error::BadUri(uri.to_string()))?;
        let mut addresses = self.empty();
        for address in Names::resolve(self, &host)? {
            // Those that do not fit get their turn when the first have failed.
            _ = addresses.try_push(address);
        }
        Ok(addresses)
    }
}

/// ureq's own connector tries one address after another, so each silent one would use up much of
/// the time for connecting. This runs one of those for each address.
impl<Tunnel: Transport> Connector<Tunnel> for Names {
    type Out = Either<Tunnel, Box<dyn Transport>>;

    fn connect(
        &self,
        details: &ConnectionDetails,
        tunnel: Option<Tunnel>,
    ) -> Result<Option<Self::Out>, Error> {
        if let Some(tunnel) = tunnel {
            return Ok(Some(Either::A(tunnel)));
        }
        let &ConnectionDetails { request_level, now, timeout, .. } = details;
        let (names, uri, config) = (self.clone(), details.uri.clone(), details.config.clone());
        let current_time = details.current_time.clone();
        let run_connector = details.run_connector.clone();
        let register_shutdown = details.register_shutdown.clone();
        let connect = move |address| {
            let mut addrs = names.empty();
            addrs.push(address);
            let details = ConnectionDetails {
                uri: &uri,
                addrs,
                config: &config,
                request_level,
                resolver: &names,
                now,
                timeout,
                current_time: current_time.clone(),
                run_connector: run_connector.clone(),
                register_shutdown: register_shutdown.clone(),
            };
            let transport = TcpConnector::default().connect(&details, None::<()>)?;
            transport.map(Transport::boxed).ok_or(Error::ConnectionFailed)
        };
        let host = host_and_port(details.uri).unwrap_or_default();
        self.race(&host, &details.addrs, connect).map(|transport| Some(Either::B(transport)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proxys_password_is_kept_and_a_wrong_url_is_refused() {
        let proxy = tunnel("http://ann:p%40ss%2F@proxy.test:3128").unwrap();
        assert_eq!((proxy.username(), proxy.password()), (Some("ann"), Some("p@ss/")));
        assert_eq!((proxy.host(), proxy.port()), ("proxy.test", 3128));
        for wrong in ["socks5://proxy.test", "http://ann:12/ss@proxy.test:3128", ""] {
            assert!(tunnel(wrong).is_err(), "{wrong}");
        }
    }
}
