//! The device's core and its disk, kept equal.
//!
//! Invariant: whenever the core is in place, all that it holds has been committed. A transaction
//! takes it out, and puts it back only after the commit; otherwise the next call loads it again.

use std::sync::Arc;

use driftwood_flow::RelationId;
use driftwood_protocol::Storage;
use driftwood_protocol::device::{Device as Core, DeviceError};
use driftwood_store::Store;

use crate::listener::Queues;
use crate::token::Token;
use crate::{App, Error, StoreError};

/// Less room than this is not worth an fsync to give back.
const SPARE_KIB: u32 = 3072;

/// One of the store's ways to commit.
pub(crate) type Commit = fn(&mut Store) -> Result<(), StoreError>;

pub(crate) struct State {
    app: Arc<App>,
    /// `None` once the device is closed.
    store: Option<Store>,
    core: Option<Box<Core>>,
    pub(crate) token: Token,
    pub(crate) queues: Queues,
}

impl State {
    pub(crate) fn open(app: Arc<App>, store: Store, token: Token) -> Result<Self, Error> {
        let (store, queues) = (Some(store), Queues::default());
        let mut state = Self { app, store, core: None, token, queues };
        state.core()?;
        Ok(state)
    }

    /// The core, for a call that does not touch the disk.
    pub(crate) fn core(&mut self) -> Result<&mut Core, Error> {
        let core = self.take_core()?;
        Ok(self.core.insert(core))
    }

    /// Makes `call`, commits, and only then tells the listeners.
    pub(crate) fn transact<T>(
        &mut self,
        commit: Commit,
        call: impl FnOnce(&mut Core, &mut dyn Storage) -> Result<T, DeviceError>,
    ) -> Result<T, Error> {
        let mut core = self.take_core()?;
        let resets = core.resets();
        let outcome = call(&mut core, self.store()?);
        commit(self.store()?)?;
        self.queues.publish(core.take_changes());
        if core.resets() != resets {
            self.queues.reset().for_each(|relation| core.watch(relation));
        }
        self.core = Some(core);
        Ok(outcome?)
    }

    /// Forgets a subscription, and loads the rest again.
    pub(crate) fn unsubscribe(&mut self, relation: RelationId) -> Result<(), Error> {
        if self.core()?.subscribed().any(|held| held == relation) {
            self.take_core()?.unsubscribe(self.store()?, relation);
            self.store()?.commit()?;
        }
        self.core().map(drop)
    }

    /// Gives back the room that a large download took: the next write may be days away.
    pub(crate) fn trim_disk(&mut self) {
        if let Ok(Err(error)) = self.store().map(|store| store.trim(SPARE_KIB)) {
            tracing::debug!(%error, "cannot trim the database");
        }
    }

    pub(crate) fn limit_disk(&mut self, bytes: u64) -> Result<(), Error> {
        Ok(self.store()?.limit_size(bytes)?)
    }

    pub(crate) fn close(&mut self) {
        (self.core, self.store) = (None, None);
    }

    fn store(&mut self) -> Result<&mut Store, Error> {
        self.store.as_mut().ok_or(Error::Closed)
    }

    fn take_core(&mut self) -> Result<Box<Core>, Error> {
        self.core.take().map_or_else(|| self.load(), Ok)
    }

    fn load(&mut self) -> Result<Box<Core>, Error> {
        let store = self.store.as_mut().ok_or(Error::Closed)?;
        // A panic may have left a transaction open.
        store.roll_back();
        let start = store.start();
        let core = Core::open(self.app.clone(), &self.token.identity, start, store);
        match store.commit() {
            // A full disk must not keep a device from reading, or from delivering what it has.
            Ok(()) | Err(StoreError::Full) => {}
            Err(error) => return Err(error.into()),
        }
        let mut core = Box::new(core?);
        self.queues.reset().for_each(|relation| core.watch(relation));
        Ok(core)
    }
}
