//! The cluster's certificate authority. An edge's certificate names its seat, its machine's tenure
//! of that seat, its generation and its hosts.
//!
//! Certificates are good from 1970 on, for ever: a device may be offline for months, with any time on its clock. For
//! the same reason a new authority is *introduced* by the old one, which signs its key. Edges show
//! that introduction with their certificates, so that whoever trusts the old one trusts them too.

use std::collections::BTreeSet;

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose, date_time_ymd,
};
use ring::digest::{SHA256, digest};
use xxhash_rust::xxh3::xxh3_64;

const CERTIFICATE_START: &str = "-----BEGIN CERTIFICATE-----";
const KEY_END: &str = "-----END PRIVATE KEY-----\n";
/// The most introductions that clients' verifiers follow.
const INTRODUCTIONS_MAX: usize = 6;
/// How many authorities before those introduce the present one in each endorsement. More would not fit in a handshake.
const SHORTCUTS_MAX: usize = 54;
/// In an edge's `key.pem`, the label of the introductions that endorsements lack. Other programs pass over those.
const DISTANT_LABEL: &str = " DISTANT INTRODUCTION-----";
/// The same for the chain that convinces the earliest authority that anything can.
const OLDEST_CHAIN_LABEL: &str = " OLDEST CHAIN-----";
const CERTIFICATE_LABEL: &str = " CERTIFICATE-----";

/// Stands for a key or a request, and gives away neither. It fits in a label of a DNS name.
pub(crate) fn fingerprint(bytes: &[u8]) -> String {
    digest(&SHA256, bytes).as_ref()[..24].iter().map(|byte| format!("{byte:02x}")).collect()
}

/// The only name of a certificate by which the authority endorses `subject`.
pub(crate) fn endorsement_name(subject: &[u8]) -> String {
    format!("endorses-{}.driftwood.invalid", fingerprint(subject))
}

/// The name under which a certificate vouches for a machine's tenure of a seat. Every certificate
/// has the name of the first tenure too. `.invalid` is never a real host.
pub(crate) fn seat_name(seat: u16, tenure: u64) -> String {
    match tenure {
        0 => format!("edge-{seat}.driftwood.invalid"),
        _ => format!("edge-{seat}-{tenure:x}.driftwood.invalid"),
    }
}

/// The generation that a certificate has, if this is the one of its names that says so.
pub(crate) fn generation_named(name: &str) -> Option<u32> {
    name.strip_prefix("generation-")?.strip_suffix(".driftwood.invalid")?.parse().ok()
}

/// P-256, by name: the library's default is P-384, which is slow, and every sync needs a signature.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// Parts PEM into the key in front, and the certificates after it.
pub(super) fn split_key(pem: &str) -> (&str, &str) {
    pem.split_at(pem.find(CERTIFICATE_START).unwrap_or(pem.len()))
}

/// The [distant introductions](Authority::distant_introductions) in an edge's `key.pem`, as certificates.
pub(crate) fn distant_introductions_in(pem: &str) -> String {
    split_key(pem).0.replace(DISTANT_LABEL, CERTIFICATE_LABEL)
}

/// The [oldest chain](Authority::oldest_chain) in an edge's `key.pem`, as certificates.
pub(crate) fn oldest_chain_in(pem: &str) -> String {
    split_key(pem).0.replace(OLDEST_CHAIN_LABEL, CERTIFICATE_LABEL)
}

/// Signs edges' certificates.
pub(super) struct Authority {
    cluster_id: u64,
    issuer: CertifiedIssuer<'static, KeyPair>,
    /// In PEM: this one's by the one before it, and so on back.
    pub introductions: String,
}

impl Authority {
    pub fn generate(cluster_id: u64) -> Result<Self, rcgen::Error> {
        Self::new(cluster_id, generate_key()?, String::new())
    }

    /// Reads what [`Self::to_pem`] wrote. A name and a key are all that signing needs.
    pub fn from_pem(cluster_id: u64, pem: &str) -> Result<Self, rcgen::Error> {
        let (key, introductions) = split_key(pem);
        Self::new(cluster_id, KeyPair::from_pem(key)?, introductions.to_owned())
    }

    /// Its private key, and its introductions.
    pub fn to_pem(&self) -> String {
        self.issuer.key().serialize_pem() + &self.introductions
    }

    /// Its own certificate, which is what clients trust.
    pub fn root(&self) -> String {
        self.issuer.pem()
    }

    /// Whether clients that trust the first authority could follow one more introduction.
    pub fn may_have_successor(&self) -> bool {
        self.introductions.matches(CERTIFICATE_START).count() < INTRODUCTIONS_MAX
    }

    /// A new authority, which this one introduces.
    pub fn successor(&self) -> Result<Self, rcgen::Error> {
        let key = generate_key()?;
        let introductions = self.introduce(&key)? + &self.introductions;
        Self::new(self.cluster_id, key, introductions)
    }

    /// Its introductions by each authority that is too far back for a chain. `former_keys` has one
    /// private key in PEM for each, the oldest first.
    pub fn shortcuts(&self, former_keys: &str) -> Result<String, rcgen::Error> {
        let keys = Vec::from_iter(former_keys.split_inclusive(KEY_END));
        self.introductions_by(keys.into_iter().rev().skip(INTRODUCTIONS_MAX).take(SHORTCUTS_MAX))
    }

    /// What leads to it from the authorities that no endorsement convinces, the latest first. Those whose
    /// keys an earlier release has not kept come last, each with its introduction of the next.
    pub fn distant_introductions(
        &self,
        former_keys: &str,
        former: &str,
    ) -> Result<String, rcgen::Error> {
        let keys = Vec::from_iter(former_keys.split_inclusive(KEY_END));
        let keyless = self.introductions_with(former).skip(keys.len()).collect::<String>();
        // The chain from those goes on from the oldest key, however recent that is.
        let covered = match keyless.is_empty() {
            true => INTRODUCTIONS_MAX + SHORTCUTS_MAX,
            false => (INTRODUCTIONS_MAX + SHORTCUTS_MAX).min(keys.len().saturating_sub(1)),
        };
        let direct = self.introductions_by(keys.into_iter().rev().skip(covered))?;
        Ok((direct + &keyless).replace(CERTIFICATE_LABEL, DISTANT_LABEL))
    }

    /// A second certificate for an edge's `key`, with its introductions, or nothing if there is no need.
    ///
    /// The oldest of the `former_keys` may be six introductions from an authority whose key an earlier release has
    /// not kept. A seventh is too many for a verifier, so that oldest key must sign for the edge itself.
    pub fn oldest_chain(
        &self,
        key: &str,
        seat: (u16, u64),
        generation: u32,
        former_keys: &str,
        former: &str,
    ) -> Result<String, rcgen::Error> {
        let keys = Vec::from_iter(former_keys.split_inclusive(KEY_END));
        let keyless = self.introductions_with(former).skip(keys.len()).take(INTRODUCTIONS_MAX);
        let keyless = Vec::from_iter(keyless);
        let Some(oldest) = keys.first().filter(|_| keyless.len() == INTRODUCTIONS_MAX) else {
            return Ok(String::new());
        };
        let certificate = Self::from_pem(self.cluster_id, oldest)?.certify(
            &KeyPair::from_pem(key)?,
            seat,
            generation,
            [],
        )?;
        Ok((certificate + &keyless.concat()).replace(CERTIFICATE_LABEL, OLDEST_CHAIN_LABEL))
    }

    fn introductions_by<'a>(
        &self,
        keys: impl Iterator<Item = &'a str>,
    ) -> Result<String, rcgen::Error> {
        keys.map(|key| Self::from_pem(self.cluster_id, key)?.introduce(self.issuer.key())).collect()
    }

    fn introduce(&self, key: &KeyPair) -> Result<String, rcgen::Error> {
        let mut params = Self::params(self.cluster_id, key);
        params.use_authority_key_identifier_extension = true;
        Ok(params.signed_by(key, &self.issuer)?.pem())
    }

    /// An edge's private key, its certificate and the introductions, in PEM.
    /// One certificate serves an edge both as a server and, on links that it dials, as a client.
    pub fn issue<'a>(
        &self,
        seat: (u16, u64),
        generation: u32,
        hosts: impl IntoIterator<Item = &'a str>,
    ) -> Result<String, rcgen::Error> {
        let key = generate_key()?;
        Ok(key.serialize_pem()
            + &self.certify(&key, seat, generation, hosts)?
            + &self.introductions)
    }

    fn certify<'a>(
        &self,
        key: &KeyPair,
        (seat, tenure): (u16, u64),
        generation: u32,
        hosts: impl IntoIterator<Item = &'a str>,
    ) -> Result<String, rcgen::Error> {
        let mut names = BTreeSet::from([seat_name(seat, 0), seat_name(seat, tenure)]);
        names.extend(hosts.into_iter().map(str::to_owned));
        names
            .extend((generation > 0).then(|| format!("generation-{generation}.driftwood.invalid")));
        self.sign(key, names, seat_name(seat, tenure))
    }

    /// Certificates in PEM which prove that the holder of this key asks for `subject`. Being a
    /// chain, they convince an edge that trusts an authority before this one, as far back as the
    /// `former` introductions reach.
    pub fn endorse(&self, subject: &[u8], former: &str) -> Result<String, rcgen::Error> {
        let pem =
            self.sign(&generate_key()?, [endorsement_name(subject)].into(), "endorsement".into())?;
        let chain = self.introductions_with(former).take(INTRODUCTIONS_MAX);
        Ok(pem + &chain.collect::<String>())
    }

    /// Its introductions, and then the `former` ones.
    pub fn introductions_with<'a>(&'a self, former: &'a str) -> impl Iterator<Item = String> {
        let own = self.introductions.split(CERTIFICATE_START).skip(1);
        let former = former.split(CERTIFICATE_START).skip(1);
        let all = own.chain(former.filter(|it| !self.introductions.contains(it)));
        all.map(|it| [CERTIFICATE_START, it].concat())
    }

    fn sign(
        &self,
        key: &KeyPair,
        names: BTreeSet<String>,
        common_name: String,
    ) -> Result<String, rcgen::Error> {
        let mut params = CertificateParams::new(Vec::from_iter(names))?;
        params.not_before = date_time_ymd(1970, 1, 1);
        params.distinguished_name.push(DnType::CommonName, common_name);
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        Ok(params.signed_by(key, &self.issuer)?.pem())
    }

    fn new(cluster_id: u64, key: KeyPair, introductions: String) -> Result<Self, rcgen::Error> {
        let issuer = CertifiedIssuer::self_signed(Self::params(cluster_id, &key), key)?;
        Ok(Self { cluster_id, issuer, introductions })
    }

    fn params(cluster_id: u64, key: &KeyPair) -> CertificateParams {
        let mut params = CertificateParams::default();
        let name = format!("Driftwood {cluster_id} {:08x}", xxh3_64(key.public_key_raw()) as u32);
        params.distinguished_name.push(DnType::CommonName, name);
        params.not_before = date_time_ymd(1970, 1, 1);
        // It may have to introduce its successors.
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        params
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rustls::{
        RootCertStore,
        client::verify_server_cert_signed_by_trust_anchor,
        crypto::aws_lc_rs::default_provider,
        pki_types::{CertificateDer, UnixTime, pem::PemObject},
    };

    use super::*;

    #[test]
    fn each_of_the_last_sixty_authorities_believes_the_present_one() {
        let (mut present, mut roots) = (Authority::generate(1).unwrap(), Vec::new());
        let (mut former, mut keys) = (String::new(), String::new());
        for _ in 0..70 {
            roots.push(present.root());
            keys += split_key(&present.to_pem()).0;
            present = present.successor().unwrap();
            former = present.introductions_with(&former).collect();
            present.introductions.clear();
        }
        let proof = present.endorse(b"it", &former).unwrap() + &present.shortcuts(&keys).unwrap();
        assert!(proof.len() <= crate::tls::INTRODUCTIONS_BYTES_MAX, "{}", proof.len());
        assert!(roots[10..].iter().all(|root| crate::tls::is_endorsed(root, b"it", &proof)));
    }

    #[test]
    fn certificates_are_good_on_a_clock_that_says_1970() {
        let first = Authority::generate(1).unwrap();
        let pem = first.successor().unwrap().issue((0, 0), 0, []).unwrap();
        let chain = Vec::from_iter(CertificateDer::pem_slice_iter(pem.as_bytes()).flatten());
        let mut roots = RootCertStore::empty();
        roots.add(first.issuer.der().clone()).unwrap();
        verify_server_cert_signed_by_trust_anchor(
            &(&chain[0]).try_into().unwrap(),
            &roots,
            &chain[1..],
            UnixTime::since_unix_epoch(Duration::ZERO),
            default_provider().signature_verification_algorithms.all,
        )
        .unwrap();
    }
}
