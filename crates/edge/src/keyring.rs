//! The keys that a running edge holds. They are swapped whole, and open connections keep theirs.
//!
//! Invariant: no key goes back. Files may be old, since volumes are restored and folders copied, so
//! the charter says which seal keys are used, and which certificates and CA may be installed.

use std::sync::{
    Arc, Mutex, PoisonError, RwLock,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use driftwood_protocol::{Charter, EdgeId, RelayKeys, Secrets};
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;

use crate::{
    cluster::{
        ClusterError, ClusterFolder, Credentials, fingerprint, good_seal_keys, new_seal_key,
    },
    http::Cipher,
    tls::{self, Tls},
};

/// One edge's present keys, and the folder that they are kept in.
pub(crate) struct Keyring {
    folder: ClusterFolder,
    seat: EdgeId,
    charter: watch::Receiver<Arc<Charter>>,
    keys: RwLock<Arc<Keys>>,
    /// Held from reading the present keys until new ones are in their place.
    installing: Mutex<()>,
    /// Other edges have answered without the earlier seal key that this one lacks.
    has_asked_in_vain: AtomicBool,
    /// It has asked for a seal key for a while, and no edge has answered at all.
    pub is_cut_off: AtomicBool,
}

pub(crate) struct Keys {
    pub tls: Tls,
    pub cipher: Cipher,
    pub relay: RelayKeys,
    /// The charter has a key seal that this edge has not got, so it cannot open the others' stamps.
    pub lacks_seal_key: bool,
    /// The charter names some key that this edge has not got, which may have sealed earlier stamps.
    pub lacks_any_seal_key: bool,
    credentials: Credentials,
    /// What `seal` was chosen by.
    secrets: Secrets,
}

impl Keyring {
    pub fn load(
        folder: &ClusterFolder,
        seat: EdgeId,
        charter: watch::Receiver<Arc<Charter>>,
    ) -> Result<Self, ClusterError> {
        let keys = RwLock::new(Keys::checked(folder, seat, folder.credentials(seat.0)?)?.into());
        Ok(Self {
            folder: folder.clone(),
            seat,
            charter,
            keys,
            installing: Mutex::default(),
            has_asked_in_vain: false.into(),
            is_cut_off: false.into(),
        })
    }

    /// As the charter has them now.
    pub fn keys(&self) -> Arc<Keys> {
        let keys = self.keys.read().unwrap_or_else(PoisonError::into_inner).clone();
        if keys.secrets == self.charter.borrow().secrets {
            return keys;
        }
        let mut keys = self.keys.write().unwrap_or_else(PoisonError::into_inner);
        let secrets = self.charter.borrow().secrets.clone();
        *keys = Keys::new(keys.tls.clone(), keys.credentials.clone(), secrets).into();
        keys.clone()
    }

    /// Uses the parts that `new` has from now on, if they are sound and not old, and a restart
    /// would find them too.
    pub fn install(&self, new: &Credentials) -> Result<(), ClusterError> {
        self.replace(new, |new| self.folder.store(self.seat.0, new))
    }

    /// TLS for a link that another edge dials.
    pub fn link_acceptor(&self) -> TlsAcceptor {
        let charter = self.charter.borrow().clone();
        self.keys().tls.link_acceptor(charter.endorsements.iter().map(|it| &*it.proof))
    }

    /// Whether `proof` shows that the CA which this edge trusts asks for `subject`.
    pub fn is_endorsed(&self, subject: impl AsRef<[u8]>, proof: &str) -> bool {
        tls::is_endorsed(&self.keys().credentials.ca, subject.as_ref(), proof)
    }

    /// The seal keys that the charter names and this edge has, for an edge that lacks them.
    pub fn named_seal_keys(&self) -> String {
        self.named(&self.keys().credentials.seal)
    }

    /// Takes what another edge's [`Self::named_seal_keys`] gave. It can ask again, so it need not save them.
    pub fn take_seal_keys(&self, text: &str) -> Result<(), ClusterError> {
        self.replace(&Credentials { seal: self.named(text), ..Credentials::default() }, |new| {
            if let Err(error) = self.folder.store(self.seat.0, new) {
                tracing::warn!(%error, "cannot save the seal keys; give this edge current files");
            }
            Ok(())
        })
    }

    /// Whether it lacks a seal key that it may be about to get.
    pub fn expects_a_seal_key(&self, keys: &Keys) -> bool {
        keys.lacks_seal_key || keys.lacks_any_seal_key && !self.has_asked_in_vain.load(Relaxed)
    }

    pub fn set_asked_in_vain(&self, is_in_vain: bool) {
        self.has_asked_in_vain.store(is_in_vain, Relaxed);
    }

    fn named(&self, seal_keys: &str) -> String {
        let charter = self.charter.borrow().clone();
        let is_named =
            |key: &&str| charter.secrets.seal_keys().any(|it| it == fingerprint(key.as_bytes()));
        Vec::from_iter(seal_keys.split_whitespace().filter(is_named)).join("\n")
    }

    fn replace(
        &self,
        new: &Credentials,
        save: impl FnOnce(&Credentials) -> Result<(), ClusterError>,
    ) -> Result<(), ClusterError> {
        let _installing = self.installing.lock().unwrap_or_else(PoisonError::into_inner);
        let (held, charter) = (self.keys().credentials.clone(), self.charter.borrow().clone());
        check_is_not_old(new, &held, &charter)?;
        let mut new = new.clone();
        if !new.seal.is_empty() {
            // A new key may come before the charter that names it.
            let mut seal_keys = good_seal_keys(&[&held.seal], &charter.secrets);
            let added = new.seal.split_whitespace().filter(|key| !seal_keys.contains(key));
            seal_keys.extend(Vec::from_iter(added));
            new.seal = seal_keys.join("\n");
        }
        let choose = |new: &String, held| if new.is_empty() { held } else { new.clone() };
        let merged = Credentials {
            key: choose(&new.key, held.key),
            ca: choose(&new.ca, held.ca),
            seal: choose(&new.seal, held.seal),
        };
        let keys = Keys::checked(&self.folder, self.seat, merged)?;
        save(&new)?;
        *self.keys.write().unwrap_or_else(PoisonError::into_inner) = keys.into();
        Ok(())
    }
}

fn check_is_not_old(
    new: &Credentials,
    held: &Credentials,
    charter: &Charter,
) -> Result<(), ClusterError> {
    let least = charter.keys.generation_floor.max(tls::generation_of(&held.key));
    let is_present = |ca: String| {
        ca == tls::authority_fingerprint(&held.ca) || charter.secrets.authority() == Some(&ca)
    };
    let old = if !new.key.is_empty() && tls::generation_of(&new.key) < least {
        "certificate"
    } else if !new.ca.is_empty() && !is_present(tls::authority_fingerprint(&new.ca)) {
        "CA"
    } else {
        return Ok(());
    };
    Err(ClusterError::Refused(format!("another rotation has made a later {old} than this one")))
}

impl Keys {
    fn checked(
        folder: &ClusterFolder,
        seat: EdgeId,
        from: Credentials,
    ) -> Result<Self, ClusterError> {
        let invalid = |problem: &str| {
            ClusterError::Invalid(folder.key_path(seat.0).with_file_name(""), problem.to_owned())
        };
        let tls = Tls::new(&from, seat, folder.file().tenure(seat));
        let tls = tls.map_err(|error| invalid(&error.to_string()))?;
        Cipher::new(&from.seal).ok_or_else(|| invalid("a secret in seal.key is too short"))?;
        Ok(Self::new(tls, from, Secrets::default()))
    }

    fn new(tls: Tls, credentials: Credentials, secrets: Secrets) -> Self {
        let good = good_seal_keys(&[&credentials.seal], &secrets);
        let first = good.first().map(|key| fingerprint(key.as_bytes()));
        let lacks_seal_key = secrets.sealing_key().is_some_and(|it| Some(it) != first.as_deref());
        let is_held = |name| good.iter().any(|key| fingerprint(key.as_bytes()) == name);
        let lacks_any_seal_key = lacks_seal_key || !secrets.used_seal_keys().all(is_held);
        // A request that is under way must still not be answered under a dropped key.
        let cipher = Cipher::new(&good.join("\n")).or_else(|| Cipher::new(&new_seal_key()));
        let cipher = cipher.expect("a new key is long enough");
        let relay = RelayKeys::new(good.iter().copied());
        Self { tls, cipher, relay, lacks_seal_key, lacks_any_seal_key, credentials, secrets }
    }
}
