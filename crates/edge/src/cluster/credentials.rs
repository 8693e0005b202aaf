//! The files with which one edge proves itself: making them, reading them and changing them.
//!
//! Each file is replaced whole, and any mix of the old and the new ones works. So a crash in the
//! middle of a rotation leaves an edge that starts.

use std::{fs, io, path::PathBuf};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use driftwood_protocol::EdgeId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{
    ClusterError, ClusterFolder, Standing,
    certificates::{Authority, split_key},
    folder::{CA_KEY, read, write_public, write_secret},
};

/// All that one edge needs to link, to serve and to seal. It is secret.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Credentials {
    /// `edges/N/key.pem`: its private key, its certificate, and any that introduce the authority.
    pub key: String,
    /// `ca.pem`: the authority whose certificates may link.
    pub ca: String,
    /// `edges/N/seal.key`: a secret on each line. The first seals, and all open.
    pub seal: String,
}

pub(super) fn new_seal_key() -> String {
    BASE64_URL_SAFE_NO_PAD.encode(rand::random::<[u8; 32]>())
}

impl ClusterFolder {
    /// Reads an edge's credentials.
    pub fn credentials(&self, seat: u16) -> Result<Credentials, ClusterError> {
        let (key, ca) = (read(&self.key_path(seat))?, read(&self.ca_path())?);
        Ok(Credentials { key, ca, seal: read(&self.seal_key_path(seat))? })
    }

    /// Writes those of an edge's files that differ.
    pub(crate) fn store(&self, seat: u16, credentials: &Credentials) -> Result<(), ClusterError> {
        let Credentials { key, ca, seal } = credentials;
        let differs = |path: PathBuf, text: &str| read(&path).ok().is_none_or(|it| it != text);
        if differs(self.seal_key_path(seat), seal) {
            write_secret(&self.seal_key_path(seat), seal)?;
        }
        if differs(self.key_path(seat), key) {
            self.write_key(seat, key)?;
        }
        if differs(self.ca_path(), ca) { write_public(&self.ca_path(), ca) } else { Ok(()) }
    }

    /// Makes the keys of the machine that now holds `seat`, unless the folder has them.
    /// Needs `authority/ca.key`, and the keys of any other seat.
    pub fn issue(&self, seat: u16) -> Result<(), ClusterError> {
        if self.is_issued(seat) {
            return Ok(());
        }
        let is_first = self.file().tenure(EdgeId(seat)) == 0 && !self.key_path(seat).exists();
        self.set_standing(seat, if is_first { Standing::Founding } else { Standing::NotAlone })?;
        write_secret(&self.seal_key_path(seat), &self.seal_keys()?)?;
        self.certify(seat, &self.authority()?)
    }

    /// Whether the folder has the keys of the machine that now holds `seat`.
    pub fn is_issued(&self, seat: u16) -> bool {
        let tenure = self.file().tenure(EdgeId(seat));
        read(&self.key_path(seat)).is_ok_and(|pem| crate::tls::names(&pem, EdgeId(seat), tenure))
    }

    /// Takes the keys of an edge that has left out of the folder.
    pub fn withdraw(&self, seat: u16) -> Result<(), ClusterError> {
        let path = self.path().join(format!("edges/{seat}"));
        match fs::remove_dir_all(&path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                Err(ClusterError::Io(path, error))
            }
            _ => Ok(()),
        }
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
        read(&self.seal_key_path(seat.unwrap_or(0)))
    }

    pub(super) fn authority(&self) -> Result<Authority, ClusterError> {
        Ok(Authority::from_pem(self.file().id, &read(&self.path().join(CA_KEY))?)?)
    }

    /// Gives `seat` a new key and certificate, of the file's generation.
    pub(super) fn certify(&self, seat: u16, authority: &Authority) -> Result<(), ClusterError> {
        let file = self.file();
        let addresses = file.edges.get(usize::from(seat));
        let hosts = addresses.ok_or_else(|| self.invalid("it lacks the seat"))?.hosts();
        let tenure = file.tenure(EdgeId(seat));
        self.write_key(seat, &authority.issue((seat, tenure), file.keys.generation, hosts)?)
    }

    fn write_key(&self, seat: u16, pem: &str) -> Result<(), ClusterError> {
        write_public(&self.certificate_path(seat), split_key(pem).1)?;
        write_secret(&self.key_path(seat), pem)
    }
}
