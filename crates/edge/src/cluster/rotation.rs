//! The steps by which an administrator's folder takes new keys. `driftwood rotate` orders them, and
//! tells the edges between one and the next.
//!
//! A new secret lies in `authority/` until its rotation ends, which shows that one was interrupted.

use std::{fs, io, path::PathBuf};

use driftwood_api::files::{read, write_public, write_secret};
use driftwood_protocol::{Charter, Secrets};

use super::{
    ClusterError, ClusterFolder,
    certificates::{Authority, fingerprint, split_key},
    credentials::{good_seal_keys, new_seal_key},
    folder::{CA_KEY, TOKEN_KEY},
    token,
};
use crate::tls::{authority_fingerprint, is_endorsed};

/// The introductions that edges' certificates no longer have.
const FORMER_INTRODUCTIONS: &str = "authority/former-introductions.pem";
/// The keys of the former CAs, by which a machine that has missed many rotations is told that it is out.
const FORMER_CA_KEYS: &str = "authority/former-ca.key";

/// A rotation that makes a secret for the whole cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rotation {
    /// Of the key that signs tokens.
    TokenKey,
    /// Of the key that seals stamps and read tokens.
    SealKey,
    /// Of the CA.
    Authority,
}

/// A secret that no edge has had yet.
pub struct NewKey {
    /// As its file has it.
    pub secret: String,
    /// What the charter calls it: its public half, or its fingerprint.
    pub name: String,
}

impl ClusterFolder {
    /// Makes the secret of a rotation, and notes that the rotation has begun.
    ///
    /// The key of an interrupted run may have been stolen with an edge since, so it is not taken up.
    /// But its CA is: edges may have its certificates already, and no edge has its key.
    pub fn begin_rotation(&self, rotation: Rotation) -> Result<NewKey, ClusterError> {
        let (path, id) = (self.next_path(rotation), self.file().id);
        let secret = match rotation {
            Rotation::TokenKey => token::generate_key(),
            Rotation::SealKey => new_seal_key(),
            Rotation::Authority if self.is_rotating(rotation) => read(&path)?,
            Rotation::Authority if self.authority()?.may_have_successor() => {
                self.authority()?.successor()?.to_pem()
            }
            Rotation::Authority => {
                return Err(ClusterError::Refused(
                    "one more CA would lock out the clients that trust the oldest. Once they have \
                     the present ca.pem, run `rotate authority --finish`, and then this again"
                        .into(),
                ));
            }
        };
        let name = match rotation {
            Rotation::TokenKey => token::public_key(&secret)?,
            Rotation::SealKey => fingerprint(secret.as_bytes()),
            Rotation::Authority => authority_fingerprint(&Authority::from_pem(id, &secret)?.root()),
        };
        write_secret(&path, &secret)?;
        Ok(NewKey { secret, name })
    }

    /// Whether such a rotation has begun here, and has not ended.
    pub fn is_rotating(&self, rotation: Rotation) -> bool {
        self.next_path(rotation).exists()
            && (rotation != Rotation::Authority || self.may_take_next_authority().unwrap_or(true))
    }

    /// Whether the CA of an earlier run is `ca.key`, or was introduced by it. If that run was refused
    /// under an outdated `ca.key`, it is neither, and no edge would trust it.
    fn may_take_next_authority(&self) -> Result<bool, ClusterError> {
        let next =
            Authority::from_pem(self.file().id, &read(&self.next_path(Rotation::Authority))?)?;
        Ok(is_endorsed(&self.authority()?.root(), &[], &next.endorse(&[], "")?))
    }

    /// Notes that every edge has taken the new key.
    pub fn end_rotation(&self, rotation: Rotation) -> Result<(), ClusterError> {
        let path = self.next_path(rotation);
        match fs::remove_file(&path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                Err(ClusterError::Io(path, error))
            }
            _ => Ok(()),
        }
    }

    /// Whether the folder has the key that `charter` wants for this purpose.
    pub fn has_present_key(&self, rotation: Rotation, charter: &Charter) -> bool {
        let Charter { keys, secrets, .. } = charter;
        let outcome = match rotation {
            Rotation::TokenKey => self.token_key().map(|own| keys.token_keys().any(|it| it == own)),
            Rotation::SealKey => self.seal_keys().map(|own| {
                let has = |key| own.split_whitespace().any(|it| fingerprint(it.as_bytes()) == key);
                secrets.sealing_key().is_none_or(has)
            }),
            Rotation::Authority => self.authority().map(|own| {
                secrets.authority().is_none_or(|it| it == authority_fingerprint(&own.root()))
            }),
        };
        outcome.unwrap_or(false)
    }

    /// The public half of the key that mints tokens here.
    pub fn token_key(&self) -> Result<String, ClusterError> {
        token::public_key(&read(&self.path().join(TOKEN_KEY))?)
    }

    /// Makes the spare token key of a restore, and returns its public half. An edge may at any time
    /// remember that `token.key` was dropped after the backup, and this one then commands the cluster.
    pub fn make_spare_token_key(&self, restoration: u64) -> Result<String, ClusterError> {
        let secret = token::generate_key();
        write_secret(&self.spare_path(restoration), &secret)?;
        token::public_key(&secret)
    }

    /// The public half of the spare key of the restore that `cluster.toml` names, if the folder has it.
    pub fn spare_token_key(&self) -> Option<String> {
        token::public_key(&read(&self.present_spare_path()).ok()?).ok()
    }

    /// Whether `cluster.toml` has dropped `token.key`, and not the spare.
    pub fn needs_spare_token_key(&self) -> bool {
        let is_good = |key: String| self.file().keys.token_keys().any(|it| it == key);
        self.spare_token_key().is_some_and(is_good) && !self.token_key().is_ok_and(is_good)
    }

    pub(super) fn present_spare_path(&self) -> PathBuf {
        self.spare_path(self.file().restoration.unwrap_or(0))
    }

    /// Each restore has its own, so one that is thrown away overwrites nothing.
    fn spare_path(&self, restoration: u64) -> PathBuf {
        self.path().join(format!("authority/spare-token-{restoration}.key"))
    }

    /// Mints with `key` from now on, the operator's token first.
    pub fn switch_token_key(&self, key: &NewKey) -> Result<(), ClusterError> {
        write_secret(&self.path().join(TOKEN_KEY), &key.secret)?;
        self.mint_operator()
    }

    /// Adds `new` to each edge's seal keys here, and takes out those that `secrets` has dropped.
    pub fn keep_seal_keys(&self, new: &str, secrets: &Secrets) -> Result<(), ClusterError> {
        let text = good_seal_keys(&[&self.seal_keys()?, new], secrets).join("\n");
        // An edge that starts with only dropped keys gets the present ones from the others.
        let seats = self.file().ledgers.edges().map(|edge| edge.0);
        let mut seats = seats.filter(|&seat| !text.is_empty() && self.is_issued(seat));
        Ok(seats.try_for_each(|seat| write_secret(&self.seal_key_path(seat), &text))?)
    }

    /// Signs with `key` from now on, which the present authority introduces.
    pub fn switch_authority(&self, key: &NewKey) -> Result<(), ClusterError> {
        let (present, former) = (self.authority()?.to_pem(), self.former_ca_keys()?);
        let present = split_key(&present).0;
        // An interrupted run may have done either step.
        if !former.contains(present) && !key.secret.starts_with(present) {
            write_secret(&self.path().join(FORMER_CA_KEYS), &(former + present))?;
        }
        Ok(write_secret(&self.path().join(CA_KEY), &key.secret)?)
    }

    /// Has links, and new profiles, trust only the new authority, and returns its certificate.
    /// Every edge must have a certificate from it.
    pub fn trust_authority(&self) -> Result<String, ClusterError> {
        let root = self.authority()?.root();
        write_public(&self.ca_path(), &root)?;
        self.refresh_operator().map(|()| root)
    }

    /// Leaves the introductions out of later certificates. Endorsements keep them: a restore may bring
    /// back an earlier CA, and its edges must still believe what this one has dropped.
    pub fn drop_introductions(&self) -> Result<(), ClusterError> {
        let mut authority = self.authority()?;
        let former = String::from_iter(authority.introductions_with(&self.former_introductions()?));
        write_public(&self.path().join(FORMER_INTRODUCTIONS), &former)?;
        authority.introductions.clear();
        Ok(write_secret(&self.path().join(CA_KEY), &authority.to_pem())?)
    }

    pub(super) fn former_introductions(&self) -> Result<String, ClusterError> {
        self.read_if_any(FORMER_INTRODUCTIONS)
    }

    pub(super) fn former_ca_keys(&self) -> Result<String, ClusterError> {
        self.read_if_any(FORMER_CA_KEYS)
    }

    fn read_if_any(&self, name: &str) -> Result<String, ClusterError> {
        let path = self.path().join(name);
        Ok(if path.exists() { read(&path)? } else { String::new() })
    }

    fn next_path(&self, rotation: Rotation) -> PathBuf {
        self.path().join(match rotation {
            Rotation::TokenKey => "authority/next-token.key",
            Rotation::SealKey => "authority/next-seal.key",
            Rotation::Authority => "authority/next-ca.key",
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use driftwood_protocol::EdgeId;
    use rustls::{
        ClientConfig, RootCertStore,
        client::Resumption,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, pem::PemObject},
    };
    use tokio_rustls::TlsConnector;

    use super::*;
    use crate::{
        cluster::Addresses,
        tls::{Tls, server_name},
    };

    async fn shakes_hands(dialler: &TlsConnector, present: &Tls, proof: &str) -> bool {
        let (near, far) = tokio::io::duplex(1 << 17);
        let accept = present.link_acceptor([proof].into_iter()).accept(far);
        tokio::join!(dialler.connect(server_name(EdgeId(0), 0), near), accept).0.is_ok()
    }

    /// Whether an `old` machine believes `present` within so many dials that it all but must.
    async fn believes(old: &TlsConnector, present: &Tls, proof: &str) -> bool {
        for _ in 0..200 {
            if shakes_hands(old, present, proof).await {
                return true;
            }
        }
        false
    }

    /// How an earlier release dials. It does not name the CA that it trusts.
    fn earlier_dialler(ca: &str) -> TlsConnector {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(ca.as_bytes()).unwrap()).unwrap();
        let builder = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into());
        let builder = builder.with_safe_default_protocol_versions().unwrap();
        let mut config = builder.with_root_certificates(roots).with_no_client_auth();
        config.resumption = Resumption::disabled();
        Arc::new(config).into()
    }

    /// Of the machines that have missed each rotation, those that believe no edge. An earlier release
    /// makes the first `keyless` rotations.
    async fn untold(keyless: usize, rotations: usize) -> Vec<usize> {
        let root = tempfile::tempdir().unwrap();
        let folder = ClusterFolder::create(root.path(), Addresses::loopback(1).unwrap()).unwrap();
        let tls = || Tls::new(&folder.credentials(0).unwrap(), EdgeId(0), 0).unwrap();
        let mut machines = Vec::new();
        for number in 0..rotations {
            machines
                .push([tls().dial_unnamed, earlier_dialler(&folder.credentials(0).unwrap().ca)]);
            folder.switch_authority(&folder.begin_rotation(Rotation::Authority).unwrap()).unwrap();
            if number < keyless {
                fs::remove_file(root.path().join(FORMER_CA_KEYS)).unwrap();
            }
            folder.end_rotation(Rotation::Authority).unwrap();
            folder.drop_introductions().unwrap();
            folder.renew(0).unwrap();
            write_public(&folder.ca_path(), &folder.authority().unwrap().root()).unwrap();
        }
        let (present, proof, mut untold) = (tls(), folder.endorse(b"it").unwrap(), Vec::new());
        for (number, [updated, earlier]) in machines.iter().enumerate() {
            if !believes(updated, &present, &proof).await
                || !believes(earlier, &present, &proof).await
            {
                untold.push(number);
            }
        }
        // No edge of the cluster is ever shown a chain that it cannot verify.
        for _ in 0..20 {
            assert!(shakes_hands(&present.dial_links, &present, &proof).await);
        }
        untold
    }

    #[tokio::test]
    async fn a_machine_believes_an_edge_however_many_authorities_it_has_missed() {
        for (keyless, rotations) in [(0, 110), (5, 7), (5, 20), (5, 110)] {
            assert_eq!(untold(keyless, rotations).await, [0; 0], "{keyless} of {rotations}");
        }
    }

    #[tokio::test]
    async fn only_a_machine_that_missed_seven_authorities_of_an_earlier_release_believes_no_edge() {
        for (keyless, rotations) in [(6, 6), (6, 7), (6, 20), (7, 8), (9, 70)] {
            let beyond_reach = Vec::from_iter(0..keyless - 6);
            assert_eq!(untold(keyless, rotations).await, beyond_reach, "{keyless} of {rotations}");
        }
    }
}
