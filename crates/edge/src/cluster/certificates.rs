//! The cluster's certificate authority. An edge's certificate names its seat and its hosts.
//!
//! Certificates do not expire: a device may be offline for months, with any time on its clock.

use std::collections::BTreeSet;

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose,
};

/// The name under which a certificate vouches for a machine's tenure of a seat. Every certificate
/// has the name of the first tenure too. `.invalid` is never a real host.
pub(crate) fn seat_name(seat: u16, tenure: u64) -> String {
    match tenure {
        0 => format!("edge-{seat}.driftwood.invalid"),
        _ => format!("edge-{seat}-{tenure:x}.driftwood.invalid"),
    }
}

/// P-256, by name: the library's default is P-384, which is slow, and every sync needs a signature.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// A certificate and its private key, in PEM.
pub(super) struct Credentials {
    pub certificate: String,
    pub key: String,
}

/// Signs edges' certificates.
pub(super) struct Authority(CertifiedIssuer<'static, KeyPair>);

impl Authority {
    pub fn generate(cluster_id: u64) -> Result<Self, rcgen::Error> {
        Self::with_key(cluster_id, generate_key()?)
    }

    /// The authority that was generated with this key: a name and a key are all that signing needs.
    pub fn with_key(cluster_id: u64, key: KeyPair) -> Result<Self, rcgen::Error> {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, format!("Driftwood {cluster_id}"));
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        CertifiedIssuer::self_signed(params, key).map(Self)
    }

    pub fn credentials(&self) -> Credentials {
        Credentials { certificate: self.0.pem(), key: self.0.key().serialize_pem() }
    }

    /// One certificate serves an edge both as a server and, on links that it dials, as a client.
    pub fn issue<'a>(
        &self,
        seat: u16,
        tenure: u64,
        hosts: impl IntoIterator<Item = &'a str>,
    ) -> Result<Credentials, rcgen::Error> {
        let seat_names = BTreeSet::from([seat_name(seat, 0), seat_name(seat, tenure)]);
        let names = hosts.into_iter().map(str::to_owned).chain(seat_names);
        let mut params = CertificateParams::new(names.collect::<Vec<_>>())?;
        params.distinguished_name.push(DnType::CommonName, seat_name(seat, tenure));
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = generate_key()?;
        let certificate = params.signed_by(&key, &self.0)?.pem();
        Ok(Credentials { certificate, key: key.serialize_pem() })
    }
}
