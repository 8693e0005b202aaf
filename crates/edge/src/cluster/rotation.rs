//! The steps by which an administrator's folder takes new keys. `driftwood rotate` orders them, and
//! tells the edges between one and the next.
//!
//! A new secret waits in `authority/` until its rotation ends, so one that is run again takes it up.

use std::{fs, path::PathBuf};

use super::{
    ClusterError, ClusterFolder,
    certificates::Authority,
    credentials::new_seal_key,
    folder::{CA_KEY, TOKEN_KEY, read, write_public, write_secret},
    token,
};

/// How far the seal key's rotation has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SealStep {
    /// The new key opens, but does not seal yet.
    Open,
    /// The new key seals, and the old ones still open.
    Seal,
    /// Only the key that seals opens.
    DropOld,
}

impl ClusterFolder {
    /// The public half of the key that mints tokens here.
    pub fn token_key(&self) -> Result<String, ClusterError> {
        token::public_key(&read(&self.path().join(TOKEN_KEY))?)
    }

    /// The public half of the key that [`Self::switch_token_key`] will mint with.
    pub fn next_token_key(&self) -> Result<String, ClusterError> {
        token::public_key(&self.next_secret("token", || Ok(token::generate_key()))?)
    }

    /// Mints with the next key from now on, the operator's token first.
    pub fn switch_token_key(&self) -> Result<(), ClusterError> {
        write_secret(&self.path().join(TOKEN_KEY), &read(&self.next_path("token"))?)?;
        self.mint_operator()?;
        self.forget_next("token")
    }

    /// Takes every edge's seal keys one step on.
    pub fn rotate_seal_keys(&self, step: SealStep) -> Result<(), ClusterError> {
        let present = self.seal_keys()?;
        let mut keys = Vec::from_iter(present.lines().map(str::to_owned));
        if step == SealStep::DropOld {
            keys.truncate(1);
        } else {
            let next = self.next_secret("seal", || Ok(new_seal_key()))?;
            keys.retain(|key| *key != next);
            keys.insert(if step == SealStep::Seal { 0 } else { keys.len() }, next);
        }
        let text = keys.join("\n");
        self.issued_seats().try_for_each(|seat| write_secret(&self.seal_key_path(seat), &text))?;
        if step == SealStep::Seal { self.forget_next("seal") } else { Ok(()) }
    }

    /// Gives every edge a new key and certificate, of the file's generation.
    pub fn renew_certificates(&self) -> Result<(), ClusterError> {
        let authority = self.authority()?;
        self.issued_seats().try_for_each(|seat| self.certify(seat, &authority))
    }

    /// Signs with a new authority from now on, which the present one introduces.
    pub fn begin_authority(&self) -> Result<(), ClusterError> {
        let next = self.next_secret("ca", || Ok(self.authority()?.successor()?.to_pem()))?;
        write_secret(&self.path().join(CA_KEY), &next)
    }

    /// Has links, and new profiles, trust only the new authority. Every edge must have its certificate.
    pub fn trust_authority(&self) -> Result<(), ClusterError> {
        write_public(&self.ca_path(), &self.authority()?.root())?;
        self.refresh_operator()?;
        self.forget_next("ca")
    }

    /// Leaves the introductions out of later certificates. Says whether there were any.
    pub fn drop_introductions(&self) -> Result<bool, ClusterError> {
        if self.next_path("ca").exists() {
            return Err(self.invalid("the authority's last rotation was interrupted; run it again"));
        }
        let mut authority: Authority = self.authority()?;
        let had_any = !std::mem::take(&mut authority.introductions).is_empty();
        write_secret(&self.path().join(CA_KEY), &authority.to_pem()).map(|()| had_any)
    }

    fn issued_seats(&self) -> impl Iterator<Item = u16> {
        self.file().ledgers.edges().map(|edge| edge.0).filter(|&seat| self.is_issued(seat))
    }

    fn next_secret(
        &self,
        name: &str,
        make: impl FnOnce() -> Result<String, ClusterError>,
    ) -> Result<String, ClusterError> {
        let path = self.next_path(name);
        if !path.exists() {
            write_secret(&path, &make()?)?;
        }
        read(&path)
    }

    fn forget_next(&self, name: &str) -> Result<(), ClusterError> {
        let path = self.next_path(name);
        fs::remove_file(&path).map_err(|error| ClusterError::Io(path, error))
    }

    fn next_path(&self, name: &str) -> PathBuf {
        self.path().join(format!("authority/next-{name}.key"))
    }
}
