//! TLS by OpenSSL, so that an edge trusts the servers that the system's own tools do.

use std::{
    fmt,
    io::{Read, Write},
    net::IpAddr,
};

use openssl::{
    error::ErrorStack,
    ssl::{HandshakeError, SslConnector, SslMethod, SslStream, SslVerifyMode, SslVersion},
    x509::{
        X509, X509StoreContextRef, X509VerifyResult, store::X509StoreBuilder,
        verify::X509VerifyFlags,
    },
};
use ureq::{
    Error,
    unversioned::transport::{
        Buffers, ConnectionDetails, Connector, Either, LazyBuffers, NextTimeout, Transport,
        TransportAdapter,
    },
};

const FAILED: Error = Error::Tls("the handshake failed");

/// The layer of an agent that encrypts, if the URL is `https`.
#[derive(Debug)]
pub(super) struct SystemTls(SslConnector);

impl SystemTls {
    pub fn new() -> Result<Self, ErrorStack> {
        let mut store = X509StoreBuilder::new()?;
        let roots = rustls_native_certs::load_native_certs().certs;
        roots.iter().flat_map(|der| X509::from_der(der)).try_for_each(|it| store.add_cert(it))?;
        // Whatever is in the bundle is trusted, though it may not have signed itself.
        store.set_flags(X509VerifyFlags::PARTIAL_CHAIN)?;
        let mut settings = SslConnector::builder(SslMethod::tls_client())?;
        settings.set_cert_store(store.build());
        settings.set_min_proto_version(Some(SslVersion::TLS1_2))?;
        Ok(Self(settings.build()))
    }

    fn shake_hands(
        &self,
        host: &str,
        socket: TransportAdapter,
    ) -> Result<SslStream<TransportAdapter>, HandshakeError<TransportAdapter>> {
        // The last dot of an absolute name is for the resolver. No certificate has it.
        let host =
            host.strip_suffix('.').filter(|it| it.parse::<IpAddr>().is_err()).unwrap_or(host);
        let (mut session, name) = (self.0.configure()?, host.to_owned());
        session.set_verify_callback(SslVerifyMode::PEER, move |has_passed, check| {
            let is_met = !has_passed && is_met_by_wildcard(check, &name);
            if is_met {
                check.set_error(X509VerifyResult::OK);
            }
            has_passed || is_met
        });
        session.connect(host, socket)
    }
}

/// Whether the failed `check` is that of the host's name, and curl would pass it. OpenSSL lets no
/// wildcard cover a label with an underscore.
fn is_met_by_wildcard(check: &X509StoreContextRef, host: &str) -> bool {
    const HOSTNAME_MISMATCH: i32 = 62;
    let parts = host.split_once('.').filter(|it| it.0.contains('_') && it.1.contains('.'));
    let names = check.current_cert().and_then(|it| it.subject_alt_names());
    let (Some((_, domain)), Some(names)) = (parts, names) else { return false };
    let mut covered = names.iter().filter_map(|it| it.dnsname()?.strip_prefix("*."));
    check.error().as_raw() == HOSTNAME_MISMATCH && covered.any(|it| it.eq_ignore_ascii_case(domain))
}

impl<Plain: Transport> Connector<Plain> for SystemTls {
    type Out = Either<Plain, Encrypted>;

    fn connect(
        &self,
        details: &ConnectionDetails,
        plain: Option<Plain>,
    ) -> Result<Option<Self::Out>, Error> {
        let plain = plain.ok_or(Error::ConnectionFailed)?;
        if !details.needs_tls() {
            return Ok(Some(Either::A(plain)));
        }
        let mut socket = TransportAdapter::new(plain.boxed(), details.current_time.clone());
        socket.set_timeout(details.timeout);
        let stream = self.shake_hands(super::host(details.uri), socket).map_err(explain)?;
        let config = details.config;
        let buffers = LazyBuffers::new(config.input_buffer_size(), config.output_buffer_size());
        Ok(Some(Either::B(Encrypted { stream, buffers })))
    }
}

/// Tells a failure of the network from one of TLS.
fn explain(error: HandshakeError<TransportAdapter>) -> Error {
    let (HandshakeError::Failure(stream) | HandshakeError::WouldBlock(stream)) = error else {
        return FAILED;
    };
    match stream.ssl().verify_result() {
        X509VerifyResult::OK => stream.into_error().into_io_error().map_or(FAILED, Error::from),
        refusal => Error::Tls(refusal.error_string()),
    }
}

pub(super) struct Encrypted {
    stream: SslStream<TransportAdapter>,
    buffers: LazyBuffers,
}

impl Transport for Encrypted {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, bytes: usize, timeout: NextTimeout) -> Result<(), Error> {
        self.stream.get_mut().set_timeout(timeout);
        Ok(self.stream.write_all(&self.buffers.output()[..bytes])?)
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, Error> {
        self.stream.get_mut().set_timeout(timeout);
        let bytes = self.stream.read(self.buffers.input_append_buf())?;
        self.buffers.input_appended(bytes);
        Ok(bytes > 0)
    }

    fn is_open(&mut self) -> bool {
        self.stream.get_mut().get_mut().is_open()
    }

    fn is_tls(&self) -> bool {
        true
    }
}

impl fmt::Debug for Encrypted {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("Encrypted")
    }
}
