//! The files with which one edge proves itself: making them, reading them and changing them.
//!
//! Each file is replaced whole, and any mix of the old and the new ones works. So a crash in the
//! middle of a rotation leaves an edge that starts.

use std::{fs, io, path::PathBuf};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use driftwood_api::files::{read, write_public, write_secret};
use driftwood_protocol::{Caller, Charter, EdgeId, Endorsement, Secrets, Stage, Stamp};

use super::{
    ADMINISTRATOR_ROLE, ClusterError, ClusterFolder, Credentials, Standing,
    certificates::{Authority, fingerprint, split_key},
    folder::ADMINISTRATOR_SUBJECT,
    folder::CA_KEY,
};
use crate::http::Cipher;

pub(crate) fn new_seal_key() -> String {
    BASE64_URL_SAFE_NO_PAD.encode(rand::random::<[u8; 32]>())
}

/// Those of the seal keys in `texts` that have not been dropped, once each. The first is the one to seal with.
pub(crate) fn good_seal_keys<'a>(texts: &[&'a str], secrets: &Secrets) -> Vec<&'a str> {
    let rank = |key: &str| secrets.seal_rank(&fingerprint(key.as_bytes()));
    let mut keys = Vec::new();
    for key in texts.iter().flat_map(|text| text.split_whitespace()) {
        if rank(key).is_some() && !keys.contains(&key) {
            keys.push(key);
        }
    }
    keys.sort_by_cached_key(|key| rank(key));
    keys
}

impl ClusterFolder {
    /// Reads an edge's credentials.
    pub fn credentials(&self, seat: u16) -> Result<Credentials, ClusterError> {
        let (key, ca) = (read(&self.key_path(seat))?, read(&self.ca_path())?);
        Ok(Credentials { key, ca, seal: read(&self.seal_key_path(seat))? })
    }

    /// Writes those of an edge's files that are given, and differ.
    pub(crate) fn store(&self, seat: u16, credentials: &Credentials) -> Result<(), ClusterError> {
        let Credentials { key, ca, seal } = credentials;
        let present = |path: PathBuf| read(&path).unwrap_or_default();
        let seal_keys = present(self.seal_key_path(seat));
        if seal.split_whitespace().any(|key| !seal_keys.contains(key)) {
            write_secret(&self.seal_key_path(seat), seal)?;
        }
        if !key.is_empty() && *key != present(self.key_path(seat)) {
            self.write_key(seat, key)?;
        }
        if !ca.is_empty() && *ca != present(self.ca_path()) {
            write_public(&self.ca_path(), ca)?;
        }
        Ok(())
    }

    /// Proof that the holder of `authority/ca.key` asks for `subject`, fit for a header. Edges want
    /// that for a change of keys or seats, since a token may have been stolen.
    pub fn endorse(&self, subject: &[u8]) -> Result<String, ClusterError> {
        let authority = self.authority()?;
        let proof = authority.endorse(subject, &self.former_introductions()?)?;
        Ok((proof + &authority.shortcuts(&self.former_ca_keys()?)?).replace('\n', "|"))
    }

    /// `stamp` as `/v1/write/commit` takes it from the folder's [administrator](Self::administrator).
    pub fn seal_stamp(&self, stamp: &Stamp) -> Result<String, ClusterError> {
        let keys = good_seal_keys(&[&self.seal_keys()?], &self.file().secrets).join("\n");
        let outdated = || ClusterError::Refused("this folder lacks the present seal key".into());
        let caller = Caller::new(ADMINISTRATOR_SUBJECT, ADMINISTRATOR_ROLE);
        Ok(Cipher::new(&keys).ok_or_else(outdated)?.stamp(&caller, stamp))
    }

    /// The same for a charter.
    pub fn endorse_charter(&self, charter: &Charter) -> Result<Endorsement, ClusterError> {
        let subject = charter.guarded_parts();
        Ok(Endorsement { proof: self.endorse(subject.as_bytes())?, subject })
    }

    /// Gives `seat` a new key and certificate, whoever made its last ones, and returns them.
    pub fn renew(&self, seat: u16) -> Result<Credentials, ClusterError> {
        if self.is_issued(seat) {
            self.certify(seat, &self.authority()?)?;
        } else {
            self.issue(seat)?;
            if self.file().ledgers.stage(EdgeId(seat)) != Some(Stage::Joining) {
                self.set_standing(seat, Standing::NotAlone)?;
            }
        }
        Ok(Credentials { key: read(&self.key_path(seat))?, ..Credentials::default() })
    }

    /// Whether the folder has a certificate for `seat` that may still link, at the seat's present address.
    pub fn may_link(&self, seat: u16) -> bool {
        let (file, pem) = (self.file(), read(&self.key_path(seat)).unwrap_or_default());
        // A restore may have given the seat's number to another machine.
        let mut hosts = file.edges.get(usize::from(seat)).into_iter().flat_map(|it| it.hosts());
        self.is_issued(seat)
            && crate::tls::generation_of(&pem) >= file.keys.generation_floor
            && hosts.all(|host| crate::tls::names_host(&pem, host))
    }

    /// Makes the keys of the machine that now holds `seat`, unless the folder has them.
    /// Needs `authority/ca.key`, and the keys of any other seat.
    pub fn issue(&self, seat: u16) -> Result<(), ClusterError> {
        if self.is_issued(seat) {
            return Ok(());
        }
        let is_first = self.file().tenure(EdgeId(seat)) == 0 && !self.key_path(seat).exists();
        self.set_standing(seat, if is_first { Standing::First } else { Standing::NotAlone })?;
        write_secret(&self.seal_key_path(seat), &self.seal_keys()?)?;
        self.certify(seat, &self.authority()?)
    }

    /// Whether the folder has the keys of the machine that now holds `seat`.
    pub fn is_issued(&self, seat: u16) -> bool {
        let tenure = self.file().tenure(EdgeId(seat));
        read(&self.key_path(seat)).is_ok_and(|pem| crate::tls::names(&pem, EdgeId(seat), tenure))
    }

    /// Takes the keys of an edge that has left out of the folder. Its standing stays, since it may
    /// still be running, and would write that again.
    pub fn withdraw(&self, seat: u16) -> Result<(), ClusterError> {
        let paths = [Self::key_path, Self::certificate_path, Self::seal_key_path, Self::names_path];
        for path in paths.map(|path| path(self, seat)) {
            match fs::remove_file(&path) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => {
                    return Err(ClusterError::Io(path, error));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// An edge's certificate and its introductions, in PEM, for other programs to use.
    pub fn certificate_path(&self, seat: u16) -> PathBuf {
        self.path().join(format!("edges/{seat}/cert.pem"))
    }

    /// An edge's private key in PEM, followed by the same certificates.
    pub fn key_path(&self, seat: u16) -> PathBuf {
        self.path().join(format!("edges/{seat}/key.pem"))
    }

    pub(super) fn seal_key_path(&self, seat: u16) -> PathBuf {
        self.path().join(format!("edges/{seat}/seal.key"))
    }

    /// As the first edge whose keys are here has them.
    pub(super) fn seal_keys(&self) -> Result<String, ClusterError> {
        let seats = self.file().ledgers.edges().map(|edge| edge.0);
        let seat = seats.into_iter().find(|&seat| self.seal_key_path(seat).exists());
        Ok(read(&self.seal_key_path(seat.unwrap_or(0)))?)
    }

    pub(super) fn authority(&self) -> Result<Authority, ClusterError> {
        Ok(Authority::from_pem(self.file().id, &read(&self.path().join(CA_KEY))?)?)
    }

    /// Gives `seat` a new key and certificate, of the file's generation.
    pub(super) fn certify(&self, seat: u16, authority: &Authority) -> Result<(), ClusterError> {
        let file = self.file();
        let addresses = file.edges.get(usize::from(seat));
        let names = self.names(seat)?;
        let mut hosts = addresses.ok_or_else(|| self.invalid("it lacks the seat"))?.hosts();
        hosts.extend(names.iter().map(String::as_str));
        let tenure = file.tenure(EdgeId(seat));
        let pem = authority.issue((seat, tenure), file.keys.generation, hosts)?;
        let (key, chain) = split_key(&pem);
        let (keys, former) = (self.former_ca_keys()?, self.former_introductions()?);
        let distant = authority.distant_introductions(&keys, &former)?;
        let oldest =
            authority.oldest_chain(key, (seat, tenure), file.keys.generation, &keys, &former)?;
        self.write_key(seat, &[key, &distant, &oldest, chain].concat())
    }

    fn write_key(&self, seat: u16, pem: &str) -> Result<(), ClusterError> {
        write_public(&self.certificate_path(seat), split_key(pem).1)?;
        Ok(write_secret(&self.key_path(seat), pem)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::Addresses;

    #[test]
    fn a_withdrawn_edge_loses_its_keys_and_has_no_reason_to_write() {
        let root = tempfile::tempdir().unwrap();
        let folder = ClusterFolder::create(root.path(), Addresses::loopback(2).unwrap()).unwrap();
        folder.set_standing(1, Standing::NotAlone).unwrap();
        (0..2).for_each(|_| folder.withdraw(1).unwrap());
        assert!(folder.standing(1) == Standing::NotAlone);
        assert_eq!(fs::read_dir(root.path().join("edges/1")).unwrap().count(), 1);
    }
}
