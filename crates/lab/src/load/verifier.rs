//! Checks an edge's certificate once a second, and not for each phone.
//!
//! Invariant: the library would be asked just the same, since its clock has whole seconds. Each
//! handshake's own signature is still verified.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use rustls::{
    DigitallySignedStruct, Error, SignatureScheme,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    pki_types::{CertificateDer, ServerName, UnixTime},
};

/// The library's verifier, with a memory.
#[derive(Debug)]
pub struct Verifier {
    library: Arc<WebPkiServerVerifier>,
    /// When each name last passed with each chain.
    passed_at: Mutex<HashMap<NamedChain, UnixTime>>,
}

type NamedChain = (ServerName<'static>, Vec<Vec<u8>>);

impl Verifier {
    pub fn new(library: Arc<WebPkiServerVerifier>) -> Self {
        Self { library, passed_at: Mutex::default() }
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        issuers: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let chain = [leaf].into_iter().chain(issuers).map(|it| it.to_vec()).collect();
        let asked = (name.to_owned(), chain);
        if self.passed_at.lock().get(&asked) != Some(&now) {
            self.library.verify_server_cert(leaf, issuers, name, ocsp, now)?;
            self.passed_at.lock().insert(asked, now);
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.library.verify_tls12_signature(message, leaf, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.library.verify_tls13_signature(message, leaf, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.library.supported_verify_schemes()
    }
}
