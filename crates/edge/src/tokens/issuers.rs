//! The outside issuers' keys that an edge holds, and how it keeps them current.
//!
//! Invariant: an edge takes a key only from its issuer, or from a charter that the CA has endorsed.
//! It never takes one from another edge, so a stolen edge cannot plant its own.
//!
//! Keys have no expiry: while an issuer cannot be reached, its last ones stay good.

use std::{
    collections::{BTreeMap, VecDeque},
    fs, io,
    io::Write,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    thread,
    time::{Duration, Instant},
};

use driftwood_protocol::{Charter, Issuer};
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, time::timeout};

use super::KeySet;

/// In the edge's data folder.
const FILE: &str = "issuer-keys.json";
/// So also how long a withdrawn key may stay good.
const REFRESH_EVERY: Duration = Duration::from_secs(5 * 60);
const RETRY_AFTER: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Anyone can show a token with an unknown key, so the fetches that those set off are limited.
const FETCHES_PER_MINUTE_MAX: usize = 6;
/// How long such a token waits for its fetch: less than a device waits for an answer.
const FETCH_WAIT: Duration = Duration::from_millis(1500);

/// The keys of every issuer that the charter names.
pub(crate) struct IssuerKeys {
    path: PathBuf,
    held: Mutex<BTreeMap<String, Held>>,
    /// Locked while the file is written, so that an older list cannot replace a newer.
    saving: Mutex<()>,
    fetch_ended: watch::Sender<()>,
}

struct Held {
    /// The charter's entry, as it was when these keys were taken. A new entry starts afresh.
    issuer: Issuer,
    keys: Arc<KeySet>,
    refresh_at: Instant,
    is_fetching: bool,
    /// When each fetch of the last minute began.
    fetches: VecDeque<Instant>,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    issuer: Issuer,
    keys: String,
}

impl IssuerKeys {
    /// With the keys that the last run saved in `data`. They can be fetched again, so a damaged
    /// file is passed over.
    pub fn load(data: &Path) -> Self {
        let path = data.join(FILE);
        let saved = fs::read(&path).ok().and_then(|json| serde_json::from_slice(&json).ok());
        let saved: BTreeMap<String, Saved> = saved.unwrap_or_default();
        let held = saved.into_iter().map(|(iss, it)| (iss, Held::new(it.issuer, &it.keys)));
        let fetch_ended = watch::Sender::new(());
        Self { path, held: Mutex::new(held.collect()), saving: Mutex::default(), fetch_ended }
    }

    /// The keys of `iss`, whose entry in the charter is `issuer`.
    pub fn current(&self, iss: &str, issuer: &Issuer) -> Arc<KeySet> {
        match self.held().get(iss).filter(|held| held.issuer == *issuer) {
            Some(held) => held.keys.clone(),
            None => Held::new(issuer.clone(), &issuer.first_keys).keys,
        }
    }

    /// Changes whenever some keys may have.
    pub fn subscribe(&self) -> watch::Receiver<()> {
        self.fetch_ended.subscribe()
    }

    /// Fetches the keys of `iss` now, if the limit allows, and waits a little for them.
    pub async fn refresh(self: &Arc<Self>, iss: &str, charter: &Charter) {
        let mut fetch_ended = self.subscribe();
        self.begin_fetch(iss, charter, true);
        let has_ended = |(): &()| self.held().get(iss).is_none_or(|held| !held.is_fetching);
        _ = timeout(FETCH_WAIT, fetch_ended.wait_for(has_ended)).await;
    }

    /// Follows the charter, and fetches each issuer's keys when they are due.
    pub async fn keep_current(self: Arc<Self>, mut charters: watch::Receiver<Arc<Charter>>) {
        loop {
            let charter = charters.borrow_and_update().clone();
            for (iss, _) in charter.issuers.iter() {
                self.begin_fetch(iss, &charter, false);
            }
            let wait = if charter.issuers.is_empty() { REFRESH_EVERY } else { LOOK_EVERY };
            if let Ok(Err(_core_has_ended)) = timeout(wait, charters.changed()).await {
                return;
            }
        }
    }

    /// One at a time for each issuer, on a thread of its own, so that a silent one holds up no other.
    fn begin_fetch(self: &Arc<Self>, iss: &str, charter: &Charter, is_urgent: bool) {
        let Some(issuer) = charter.issuers.get(iss) else { return };
        let mut all = self.held();
        if all.get(iss).is_none_or(|held| held.issuer != *issuer) {
            all.insert(iss.to_owned(), Held::new(issuer.clone(), &issuer.first_keys));
        }
        let (held, now) = (all.get_mut(iss).expect("it was just inserted"), Instant::now());
        held.fetches.retain(|&began| now - began < Duration::from_secs(60));
        let is_due = is_urgent || held.refresh_at <= now;
        if held.is_fetching || !is_due || held.fetches.len() >= FETCHES_PER_MINUTE_MAX {
            return;
        }
        held.fetches.push_back(now);
        let (keys, iss, issuer) = (self.clone(), iss.to_owned(), issuer.clone());
        held.is_fetching = thread::Builder::new().spawn(move || keys.fetch(&iss, &issuer)).is_ok();
    }

    fn fetch(&self, iss: &str, issuer: &Issuer) {
        let fetched = KeySet::fetch(&issuer.jwks_uri).inspect_err(|error| {
            tracing::warn!(iss, error, "cannot fetch an issuer's keys; the last ones stay good");
        });
        let _saving = self.saving.lock().unwrap_or_else(PoisonError::into_inner);
        let mut all = self.held();
        let Some(held) = all.get_mut(iss).filter(|held| held.issuer == *issuer) else { return };
        let wait = if fetched.is_ok() { REFRESH_EVERY } else { RETRY_AFTER };
        // Edges that started together should not ask together.
        held.refresh_at = Instant::now() + wait.mul_f64(rand::random_range(0.5..1.0));
        held.is_fetching = false;
        let has_fetched = fetched.map(|keys| held.keys = keys.into()).is_ok();
        let saved = BTreeMap::from_iter(all.iter().map(|(iss, held)| {
            (iss.clone(), Saved { issuer: held.issuer.clone(), keys: held.keys.to_json() })
        }));
        drop(all);
        if has_fetched && let Err(error) = self.save(&saved) {
            tracing::warn!(%error, "cannot save the issuers' keys");
        }
        self.fetch_ended.send_replace(());
    }

    fn save(&self, saved: &BTreeMap<String, Saved>) -> io::Result<()> {
        let draft = self.path.with_extension("new");
        let mut file = fs::File::create(&draft)?;
        file.write_all(&serde_json::to_vec(saved)?)?;
        file.sync_all()?;
        fs::rename(draft, &self.path)
    }

    fn held(&self) -> MutexGuard<'_, BTreeMap<String, Held>> {
        self.held.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Held {
    fn new(issuer: Issuer, keys: &str) -> Self {
        let keys = KeySet::parse(keys.as_bytes()).unwrap_or_default().into();
        Self {
            issuer,
            keys,
            refresh_at: Instant::now(),
            is_fetching: false,
            fetches: VecDeque::new(),
        }
    }
}
