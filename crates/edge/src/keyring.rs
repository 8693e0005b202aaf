//! The keys that a running edge holds. They are swapped whole, and open connections keep theirs.

use std::sync::{Arc, PoisonError, RwLock};

use driftwood_protocol::EdgeId;

use crate::{
    cluster::{ClusterError, ClusterFolder, Credentials},
    http::Seal,
    tls::Tls,
};

/// One edge's present keys, and the folder that they are kept in.
pub(crate) struct Keyring {
    folder: ClusterFolder,
    seat: EdgeId,
    keys: RwLock<Arc<Keys>>,
}

pub(crate) struct Keys {
    pub tls: Tls,
    pub seal: Seal,
}

impl Keyring {
    pub fn load(folder: &ClusterFolder, seat: EdgeId) -> Result<Self, ClusterError> {
        let keys = Keys::new(folder, seat, &folder.credentials(seat.0)?)?;
        Ok(Self { folder: folder.clone(), seat, keys: RwLock::new(keys.into()) })
    }

    pub fn keys(&self) -> Arc<Keys> {
        self.keys.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Uses `credentials` from now on, if they are sound and a restart would find them too.
    pub fn install(&self, credentials: &Credentials) -> Result<(), ClusterError> {
        let keys = Keys::new(&self.folder, self.seat, credentials)?;
        self.folder.store(self.seat.0, credentials)?;
        *self.keys.write().unwrap_or_else(PoisonError::into_inner) = keys.into();
        Ok(())
    }
}

impl Keys {
    fn new(folder: &ClusterFolder, seat: EdgeId, from: &Credentials) -> Result<Self, ClusterError> {
        let invalid = |problem: &str| {
            ClusterError::Invalid(folder.key_path(seat.0).with_file_name(""), problem.to_owned())
        };
        let tls = Tls::new(from, seat, folder.file().tenure(seat));
        let seal =
            Seal::new(&from.seal).ok_or_else(|| invalid("a secret in seal.key is too short"));
        Ok(Self { tls: tls.map_err(|error| invalid(&error.to_string()))?, seal: seal? })
    }
}
