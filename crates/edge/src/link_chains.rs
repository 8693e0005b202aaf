//! Which certificates an edge shows to another that dials it.
//!
//! An edge may have a second chain, for machines that trust a CA from long ago. The cluster's own edges cannot
//! verify that one. So a dialler names the CA that it trusts, in TLS's `certificate_authorities`.

use std::sync::Arc;

use rustls::{
    DigitallySignedStruct, DistinguishedName, Error, RootCertStore, SignatureScheme,
    client::{
        VerifierBuilderError, WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::CryptoProvider,
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};

/// An edge's chains, which are for one key.
#[derive(Debug)]
pub(crate) struct LinkChains {
    present: Arc<CertifiedKey>,
    oldest: Option<Arc<CertifiedKey>>,
}

impl LinkChains {
    pub fn new(present: CertifiedKey, oldest: &[CertificateDer<'static>]) -> Self {
        let oldest = (!oldest.is_empty())
            .then(|| CertifiedKey::new(oldest.to_vec(), present.key.clone()).into());
        Self { present: present.into(), oldest }
    }
}

impl ResolvesServerCert for LinkChains {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let is_wanted = |oldest: &&Arc<CertifiedKey>| match hello.certificate_authorities() {
            Some(names) => {
                let last =
                    oldest.cert.last().and_then(|it| webpki::EndEntityCert::try_from(it).ok());
                last.is_some_and(|last| names.iter().any(|it| it.as_ref().ends_with(last.issuer())))
            }
            // `c662031f` names none, and dials again until it is shown the right one.
            None => rand::random(),
        };
        Some(self.oldest.as_ref().filter(is_wanted).unwrap_or(&self.present).clone())
    }
}

/// The library's verifier, which also names its roots to the server.
#[derive(Debug)]
pub(crate) struct NamingVerifier {
    inner: Arc<WebPkiServerVerifier>,
    roots: Vec<DistinguishedName>,
}

impl NamingVerifier {
    pub fn new(
        roots: Arc<RootCertStore>,
        provider: Arc<CryptoProvider>,
    ) -> Result<Self, VerifierBuilderError> {
        let inner = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider).build()?;
        Ok(Self { inner, roots: roots.subjects() })
    }
}

impl ServerCertVerifier for NamingVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        introductions: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.inner.verify_server_cert(certificate, introductions, name, ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.inner.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.inner.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.inner.supported_verify_schemes()
    }

    fn root_hint_subjects(&self) -> Option<&[DistinguishedName]> {
        Some(&self.roots)
    }
}
