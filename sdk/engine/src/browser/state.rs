//! The device's core and its disk, kept equal, and kept up with any other worker's commits.
//!
//! Invariant: only the task whose [`Turn`] it is has the state. A transaction takes the core out, and
//! puts it back only once it is committed; otherwise the next call loads it again.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::mem::take;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use driftwood_device::sync::Commit;
use driftwood_device::{Queues, Token};
use driftwood_flow::{App, RelationId};
use driftwood_protocol::device::{Device as Core, DeviceError, Strays, Uptime};
use driftwood_protocol::{OpenError, STORAGE_VERSION, Start, Storage, migrate};
use serde_json::json;

use super::disk::{Disk, DiskError};
use super::{Error, host};

/// Where the device's latest token is stored, with its role. It is beyond the protocol's keys.
const TOKEN_KEY: &[u8] = b"\xfftoken";
/// Where the name of the last sync to begin is stored.
pub const LATEST_SYNC_KEY: &[u8] = b"\xffsync";

/// How a page has come to a device. It matters only to the worker's first load.
#[derive(Clone, Copy, Default, serde::Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Arrival {
    /// The page has called `open`, and has not only lost its worker.
    brings_token: bool,
    /// No other page has the device open.
    is_alone: bool,
    /// As its last worker had [`State::undelivered`].
    undelivered: u64,
}

/// Where the state rests between turns.
pub struct Shared {
    state: Cell<Option<Box<State>>>,
    /// A copy of the state's, for a sync to read at any time.
    pub token: RefCell<String>,
}

/// While it lasts, no other task and no other worker uses the device.
pub struct Turn<'a> {
    shared: &'a Shared,
    state: Option<Box<State>>,
}

pub struct State {
    app: Arc<App>,
    pub token: Token,
    bytes_max: Option<u64>,
    disk: Disk,
    arrival: Arrival,
    /// Names this run of the browser, as far as it can be told from one of a copied profile.
    session: u64,
    /// Names this worker, whose clock starts with it.
    boot: u64,
    /// How many updates no edge may have, as of the last commit.
    undelivered: u64,
    /// How many such were in a store that has been cleared, and are still to be put in doubt.
    cleared: u64,
    /// The browser has dropped a damaged store, which the next call must tell.
    is_dropped: bool,
    core: Option<Box<Core>>,
    pub queues: Queues,
    /// What each listener listens to.
    pub listened: BTreeMap<u64, String>,
}

impl Shared {
    pub fn new(app: Arc<App>, token: Token, bytes_max: Option<u64>, arrival: Arrival) -> Self {
        let text = RefCell::new(token.text.clone());
        let state = State {
            app,
            token,
            bytes_max,
            disk: Disk::default(),
            arrival,
            session: 0,
            boot: host::random() as u64,
            undelivered: arrival.undelivered,
            cleared: 0,
            is_dropped: false,
            core: None,
            queues: Queues::default(),
            listened: BTreeMap::new(),
        };
        Self { state: Cell::new(Some(Box::new(state))), token: text }
    }

    /// Turns are given in the order in which they were asked for.
    pub async fn turn(&self) -> Result<Turn<'_>, Error> {
        let entered = DiskError::ask(json!({ "do": "enter" }), &[]).await;
        let mut turn = Turn { shared: self, state: self.state.take() };
        let (news, _) = entered?;
        if news["isNew"] == true {
            (turn.disk, turn.core) = (Disk::read(&news["head"]).await?, None);
            turn.session = news["session"].as_u64().unwrap_or_default();
            turn.is_dropped |= news["isDropped"] == true;
            if news["isCleared"] == true && !turn.disk.is_damaged {
                turn.cleared += take(&mut turn.undelivered);
            }
        }
        Ok(turn)
    }
}

impl Deref for Turn<'_> {
    type Target = State;

    fn deref(&self) -> &State {
        self.state.as_ref().expect("turns do not overlap")
    }
}

impl DerefMut for Turn<'_> {
    fn deref_mut(&mut self) -> &mut State {
        self.state.as_mut().expect("turns do not overlap")
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.shared.token.borrow_mut().clone_from(&self.token.text);
        let undelivered = self.undelivered + self.cleared;
        self.shared.state.set(self.state.take());
        host::order(json!({ "do": "leave", "undelivered": undelivered }));
    }
}

impl State {
    /// The core, for a call that does not touch the disk itself.
    pub async fn core(&mut self) -> Result<&mut Core, Error> {
        self.core_and_queues().await.map(|(core, _)| core)
    }

    pub async fn core_and_queues(&mut self) -> Result<(&mut Core, &mut Queues), Error> {
        let core = self.take_core().await?;
        Ok((self.core.insert(core), &mut self.queues))
    }

    pub fn stored(&self, key: &[u8]) -> Option<&[u8]> {
        self.disk.entries().0.get(key).map(Vec::as_slice)
    }

    /// Makes `call`, commits, and only then tells the listeners.
    pub async fn transact<T>(
        &mut self,
        commit: Commit,
        call: impl FnOnce(&mut Core, &mut dyn Storage) -> Result<T, DeviceError>,
    ) -> Result<T, Error> {
        let mut core = self.take_core().await?;
        let resets = core.resets();
        // The call may bring the first SQL file that has a use for it.
        core.set_time(&mut self.disk, host::unix_s());
        let outcome = call(&mut core, &mut self.disk);
        self.commit(commit).await?;
        self.queues.publish(core.take_changes());
        if core.resets() != resets {
            self.queues.reset().for_each(|relation| core.watch(relation));
        }
        self.undelivered = core.undelivered_count();
        self.core = Some(core);
        host::announce_change();
        Ok(outcome?)
    }

    /// Gives the device, and so every worker, this token.
    pub async fn set_token(&mut self, token: Token) -> Result<(), Error> {
        let identify = |core: &mut Core, disk: &mut dyn Storage| {
            core.identify(disk, &token.identity).map(|()| save_token(disk, &token))
        };
        self.transact(Commit::WhenThereIsRoom, identify).await.map_err(|error| match error {
            Error::Device(DeviceError::Disk(error)) => Error::Open(error),
            error => error,
        })?;
        self.token = token;
        Ok(())
    }

    /// Forgets a subscription, and loads the rest again.
    pub async fn unsubscribe(&mut self, relation: RelationId) -> Result<(), Error> {
        let feed = self.core().await?.holder().app().feed_of(relation);
        if self.core().await?.subscribed().any(|held| held == feed) {
            self.take_core().await?.unsubscribe(&mut self.disk, relation);
            match self.commit(Commit::Now).await {
                Err(Error::Store(DiskError::Full)) => {
                    self.take_core().await?.unsubscribe_on_a_full_disk(&mut self.disk, relation);
                    self.commit(Commit::Now).await?;
                }
                outcome => outcome?,
            }
        }
        self.core().await.map(drop)
    }

    async fn commit(&mut self, commit: Commit) -> Result<(), Error> {
        match self.disk.commit(self.bytes_max).await {
            Ok(()) => {}
            // Chromium has several other words for a full disk.
            Err(DiskError::Full | DiskError::Failed(_)) if commit == Commit::WhenThereIsRoom => {
                self.disk.hold();
            }
            Err(error) => {
                self.disk.roll_back();
                return Err(error.into());
            }
        }
        Ok(())
    }

    /// The core, at the clock's date.
    async fn take_core(&mut self) -> Result<Box<Core>, Error> {
        let mut core = match self.core.take() {
            Some(core) => core,
            None => self.load_or_salvage().await?,
        };
        core.set_uptime(Some(Uptime {
            boot: self.boot,
            seconds: host::now().as_secs().cast_signed(),
        }));
        let now = host::unix_s();
        if core.uses_days() && core.is_other_day(now) {
            core.set_time(&mut self.disk, now);
            self.commit(Commit::WhenThereIsRoom).await?;
            self.queues.publish(core.take_changes());
            host::announce_change();
        }
        Ok(core)
    }

    async fn load_or_salvage(&mut self) -> Result<Box<Core>, Error> {
        if self.disk.version > STORAGE_VERSION {
            return Err(DiskError::Newer(self.disk.version).into());
        } else if take(&mut self.is_dropped) {
            return Err(Error::WritesLost);
        }
        if let Some(token) = self.stored_token().filter(|_| !self.arrival.brings_token) {
            self.token = token;
        }
        if !self.disk.is_damaged {
            match self.load().await {
                Err(Error::Open(OpenError::Damaged(_)) | Error::Store(DiskError::Damaged(_))) => {}
                loaded => return loaded,
            }
        }
        let (app, wreck, strays) = (self.app.clone(), self.disk.entries().clone(), Strays::new());
        let salvaged =
            Core::salvage(app, &self.token.identity, self.disk.version, wreck, &strays, None)?;
        self.disk.replace(salvaged.disk);
        let core = self.load().await;
        if salvaged.has_lost_writes { Err(Error::WritesLost) } else { core }
    }

    async fn load(&mut self) -> Result<Box<Core>, Error> {
        let (app, identity, disk) = (self.app.clone(), &self.token.identity, &mut self.disk);
        // The session stands in for a witness, which a copy of the profile would take along.
        let start = Start { vouched: true, entropy: host::random() };
        let opened = migrate(disk.version, disk).and_then(|()| {
            Core::open_shared(app, identity, start, self.session, self.arrival.is_alone, disk)
        });
        let mut core = Box::new(opened.inspect_err(|_| disk.roll_back())?);
        core.suspect_rollback();
        if self.cleared > 0 {
            core.doubt_lost_writes(disk, self.cleared);
        }
        if self.stored_token().is_some_and(|it| it.identity.caller() != identity.caller()) {
            // Another worker's sync must start again.
            self.disk.delete(LATEST_SYNC_KEY);
        }
        save_token(&mut self.disk, &self.token);
        self.commit(Commit::WhenThereIsRoom).await?;
        (self.disk.version, self.arrival) = (STORAGE_VERSION, Arrival::default());
        (self.cleared, self.undelivered) = (0, core.undelivered_count());
        self.disk.rewrite_bare().await;
        self.queues.reset().for_each(|relation| core.watch(relation));
        host::announce_change();
        Ok(core)
    }

    /// Unless it is another subject's, as after a sign-out: that one's device is not this page's to use.
    fn stored_token(&self) -> Option<Token> {
        let (text, role): (String, String) =
            serde_json::from_slice(self.stored(TOKEN_KEY)?).ok()?;
        let token = Token::parse::<DiskError>(&text, Some(&role)).ok()?;
        (token.identity.subject() == self.token.identity.subject()).then_some(token)
    }
}

fn save_token(disk: &mut dyn Storage, token: &Token) {
    disk.put(TOKEN_KEY, json!([token.text, token.identity.role]).to_string().as_bytes());
}
