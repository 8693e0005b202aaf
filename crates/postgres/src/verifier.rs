//! How a server's certificate is checked.

use std::sync::Arc;

use rustls::{
    CertificateError::{NotValidForName, NotValidForNameContext, Other},
    DigitallySignedStruct,
    Error::InvalidCertificate,
    SignatureScheme,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_name,
    },
    crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature},
    pki_types::{CertificateDer, CertificateRevocationListDer, ServerName, UnixTime},
    server::ParsedCertificate,
};

use crate::revocation;

/// Checks as much of a server's certificate as the settings ask for.
#[derive(Debug)]
pub struct Verifier {
    /// `None` takes any certificate.
    pub chain: Option<Arc<WebPkiServerVerifier>>,
    pub roots: Vec<CertificateDer<'static>>,
    /// All the revocation lists, if `chain` cannot read some of them.
    pub old_lists: Vec<CertificateRevocationListDer<'static>>,
    pub checks_name: bool,
    pub algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        host: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let verify = |it: &Arc<WebPkiServerVerifier>| {
            it.verify_server_cert(certificate, intermediates, host, &[], now)
        };
        match self.chain.as_ref().map(verify) {
            None | Some(Ok(_)) => {}
            // The library looks at the name last, so all else is sound.
            Some(Err(InvalidCertificate(NotValidForName | NotValidForNameContext { .. }))) => {}
            // `openssl` marks a self-signed certificate as an authority's. Its dates have been checked.
            Some(Err(InvalidCertificate(Other(cause))))
                if matches!(cause.0.downcast_ref(), Some(webpki::Error::CaUsedAsEndEntity))
                    && self.roots.iter().any(|root| root == certificate) => {}
            Some(Err(error)) => return Err(error),
        }
        if !self.old_lists.is_empty() {
            revocation::check(&self.old_lists, certificate, intermediates, &self.roots, now)?;
        }
        if self.checks_name {
            verify_server_name(&ParsedCertificate::try_from(certificate)?, host)?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
