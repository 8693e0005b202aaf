//! The device's core and its disk, kept equal, and kept up with any other worker's commits.
//!
//! Invariant: only the task whose [`Turn`] it is has the state. A transaction takes the core out, and
//! puts it back only once it is committed; otherwise the next call loads it again.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use driftwood_device::sync::Commit;
use driftwood_device::{Queues, Token};
use driftwood_flow::{App, RelationId};
use driftwood_protocol::device::{Device as Core, DeviceError, Strays};
use driftwood_protocol::{OpenError, STORAGE_VERSION, Start, Storage, migrate};
use serde_json::json;

use super::disk::{Disk, DiskError};
use super::{Error, host};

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
    /// The storage version of `disk`.
    version: u32,
    /// A commit has found damage, which the next load must mend.
    is_damaged: bool,
    core: Option<Box<Core>>,
    pub queues: Queues,
    /// What each listener listens to.
    pub listened: BTreeMap<u64, String>,
}

impl Shared {
    pub fn new(app: Arc<App>, token: Token, bytes_max: Option<u64>) -> Self {
        let (disk, is_damaged, core, queues, listened) = Default::default();
        let (text, version) = (RefCell::new(token.text.clone()), STORAGE_VERSION);
        let state =
            State { app, token, bytes_max, disk, version, is_damaged, core, queues, listened };
        Self { state: Cell::new(Some(Box::new(state))), token: text }
    }

    /// Turns are given in the order in which they were asked for.
    pub async fn turn(&self) -> Result<Turn<'_>, Error> {
        let (reply, entries) = host::ask(json!({ "do": "enter" }), &[]).await;
        let mut turn = Turn { shared: self, state: self.state.take() };
        if let Some(cause) = reply["failure"].as_str() {
            return Err(DiskError::Failed(cause.into()).into());
        }
        if reply["isNew"] == true {
            let version = reply["version"].as_u64().and_then(|it| it.try_into().ok());
            (turn.disk, turn.core) = (Disk::decode(&entries), None);
            (turn.version, turn.is_damaged) = (version.unwrap_or(STORAGE_VERSION), false);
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
        self.shared.state.set(self.state.take());
        host::order(json!({ "do": "leave" }));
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
        self.core = Some(core);
        host::announce_change();
        Ok(outcome?)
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
            Err(DiskError::Full) if commit == Commit::WhenThereIsRoom => self.disk.hold(),
            Err(error) => {
                self.is_damaged |= matches!(error, DiskError::Damaged(_));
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
        if self.version > STORAGE_VERSION {
            return Err(DiskError::Newer(self.version).into());
        }
        if !self.is_damaged {
            match self.load().await {
                Err(Error::Open(OpenError::Damaged(_)) | Error::Store(DiskError::Damaged(_))) => {}
                loaded => return loaded,
            }
        }
        let (app, wreck, strays) = (self.app.clone(), self.disk.entries().clone(), Strays::new());
        let salvaged =
            Core::salvage(app, &self.token.identity, self.version, wreck, &strays, None)?;
        self.disk.delete_prefix(&[]);
        salvaged.disk.0.iter().for_each(|(key, value)| self.disk.put(key, value));
        self.commit(Commit::Now).await?;
        (self.version, self.is_damaged) = (STORAGE_VERSION, false);
        if salvaged.has_lost_writes { Err(Error::WritesLost) } else { self.load().await }
    }

    async fn load(&mut self) -> Result<Box<Core>, Error> {
        // A browser has no place for a witness that a copy of its profile would not take along. A
        // new writer at each load would cost a mark each time, so it keeps its writer, warily.
        let start = Start { vouched: true, entropy: host::random() };
        let opened = migrate(self.version, &mut self.disk).and_then(|()| {
            Core::open(self.app.clone(), &self.token.identity, start, &mut self.disk)
        });
        let mut core = Box::new(opened.inspect_err(|_| self.disk.roll_back())?);
        core.suspect_rollback();
        self.commit(Commit::WhenThereIsRoom).await?;
        self.version = STORAGE_VERSION;
        self.queues.reset().for_each(|relation| core.watch(relation));
        host::announce_change();
        Ok(core)
    }
}
