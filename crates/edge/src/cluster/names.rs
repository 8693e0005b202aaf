//! Hosts that an edge's certificate names beside its addresses. They are kept in `edges/N/names`,
//! so that a rotation keeps them.

use std::path::PathBuf;

use driftwood_api::files::{read, write_public};
use rustls::pki_types::{CertificateDer, ServerName, pem::PemObject};

use super::{ClusterError, ClusterFolder};

impl ClusterFolder {
    pub(crate) fn names(&self, seat: u16) -> Result<Vec<String>, ClusterError> {
        let path = self.names_path(seat);
        let text = if path.exists() { read(&path)? } else { String::new() };
        Ok(text.split_whitespace().map(String::from).collect())
    }

    /// Writes only a change, so that an edge whose disk is full still starts.
    pub(crate) fn set_names(&self, seat: u16, names: &[String]) -> Result<(), ClusterError> {
        let parse = |name: &String| {
            let problem = format!("--name takes a host without a port or scheme, not {name:?}");
            let invalid = ClusterError::Invalid(self.names_path(seat), problem);
            ServerName::try_from(name.clone()).map_err(|_| invalid)
        };
        let hosts = names.iter().map(parse).collect::<Result<Vec<_>, _>>()?;
        let is_changed = self.names(seat)? != names;
        if is_changed {
            write_public(&self.names_path(seat), &(names.join("\n") + "\n"))?;
        }
        // An earlier start may have ended between writing the names and the certificate.
        let certificate = CertificateDer::from_pem_slice(read(&self.key_path(seat))?.as_bytes());
        let certificate = certificate.as_ref().ok().and_then(|it| it.try_into().ok());
        let has_all = certificate.is_some_and(|it: webpki::EndEntityCert| {
            hosts.iter().all(|host| it.verify_is_valid_for_subject_name(host).is_ok())
        });
        if is_changed || !has_all { self.certify(seat, &self.authority()?) } else { Ok(()) }
    }

    pub(super) fn names_path(&self, seat: u16) -> PathBuf {
        self.path().join(format!("edges/{seat}/names"))
    }
}
