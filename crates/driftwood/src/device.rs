//! The handle that an application holds.
//!
//! One lock guards the core and its disk, and is never held across the network. So a read or a
//! write waits at most for another's commit, or for a downloaded piece to be applied.

use std::path::Path;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError, TryLockError, Weak};
use std::time::{Duration, Instant};

use driftwood_device::{Token, only_device_role, read};
use driftwood_flow::RelationId;
use driftwood_protocol::Storage;
use driftwood_protocol::device::{Device as Core, DeviceError};
use driftwood_store::Term;

use crate::state::{Commit, Folder, State};
use crate::sync::Network;
use crate::{App, Config, Date, Error, Stage, Status, WriteId};

/// A replica in a folder.
///
/// Clones share it, on any thread. The folder is unlocked when the last clone, [`Listener`] and
/// [`BackgroundSync`] have been dropped, or at [`close`](Self::close). There is nothing to flush.
///
/// In a forked child its calls fail with [`Error::Forked`], and dropping it leaves the folder to the parent.
///
/// [`Listener`]: crate::Listener
/// [`BackgroundSync`]: crate::BackgroundSync
#[derive(Clone)]
pub struct Device(Arc<Shared>);

struct Shared {
    app: Arc<App>,
    /// The role of a token that names none.
    role: Option<String>,
    /// The process that opened it.
    process: u32,
    state: Mutex<State>,
    /// What a forked child has in place of `state`, whose lock may be held by a thread that it lacks.
    in_a_child: Mutex<State>,
    /// Notified after each transaction.
    changed: Condvar,
    on_change: Option<Arc<dyn Fn() + Send + Sync>>,
    network: Network,
}

/// A handle that does not keep the folder locked.
pub(crate) struct WeakDevice(Weak<Shared>);

impl WeakDevice {
    pub(crate) fn exists(&self) -> bool {
        self.0.strong_count() > 0
    }

    /// Wakes the listeners, unless the device's date is the one that was `announced`.
    pub(crate) fn announce_other_day(&self, announced: &mut Option<Date>) {
        let Some(device) = self.0.upgrade().map(Device) else { return };
        let today = device.today().ok();
        if std::mem::replace(announced, today) != today {
            device.announce_change();
        }
    }
}

impl Shared {
    fn is_forked(&self) -> bool {
        self.process != std::process::id()
    }

    fn state(&self) -> &Mutex<State> {
        if self.is_forked() { &self.in_a_child } else { &self.state }
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        if self.is_forked() {
            self.state.get_mut().unwrap_or_else(PoisonError::into_inner).abandon();
        }
    }
}

impl Device {
    /// Opens the device in `folder`, or makes a new one there. Needs no network.
    pub fn open(folder: impl AsRef<Path>, config: Config) -> Result<Self, Error> {
        let role = config.role.as_deref().or_else(|| only_device_role(&config.app));
        let token = Token::parse(&config.token, role)?;
        let (role, network) = (role.map(String::from), Network::new(&config)?);
        let Config { app, on_change, clock, store: mut options, .. } = config;
        // The folder may be opened again, after the application has changed its directory.
        let absolute = |path: &Path| std::path::absolute(path).unwrap_or_else(|_| path.into());
        options.witness_folder = absolute(&options.witness_folder);
        let bytes_max = config.disk_bytes_max.unwrap_or(u64::MAX);
        let folder = Folder { path: absolute(folder.as_ref()), options, bytes_max };
        let mut in_a_child = State::new(app.clone(), folder.clone(), token.clone(), clock.clone());
        in_a_child.close(|| Error::Forked);
        let mut state = State::new(app.clone(), folder, token, clock);
        state.core()?;
        state.copy_set_lengths()?;
        if config.learns_edges {
            state.transact(Commit::WhenThereIsRoom, |_, disk| {
                network.learn_from(disk);
                Ok(())
            })?;
        }
        let (state, in_a_child) = (Mutex::new(state), Mutex::new(in_a_child));
        let (process, changed) = (std::process::id(), Condvar::new());
        let shared = Shared { app, role, process, state, in_a_child, changed, on_change, network };
        let device = Self(Arc::new(shared));
        device.state().unwatched = Some(WeakDevice(Arc::downgrade(&device.0)));
        Ok(device)
    }

    pub(crate) fn is_forked(&self) -> bool {
        self.0.is_forked()
    }

    /// Unlocks the folder now, whatever clones and syncs are left. From then on their calls and
    /// waits fail with [`Error::Closed`]. It does not wait for the network.
    pub fn close(&self) {
        self.state().close(|| Error::Closed);
        self.announce_change();
    }

    /// The application.
    pub fn app(&self) -> &Arc<App> {
        &self.0.app
    }

    /// Holds the variable or view `name` from now on, across restarts too. Syncs fill it.
    ///
    /// A device that holds all the variables under a view computes that view itself.
    pub fn subscribe(&self, name: &str) -> Result<(), Error> {
        let relation = self.relation(name)?;
        // Games repeat this at each launch, when the disk may be full.
        let is_held =
            self.state().core()?.subscribed().any(|held| held == self.app().feed_of(relation));
        let commit = if is_held { Commit::WhenThereIsRoom } else { Commit::Now(Term::Lasting) };
        self.transact_with(commit, |core, disk| core.subscribe(disk, relation))
    }

    /// Stops holding `name`, and forgets all that was downloaded of it. The device's writes stay.
    ///
    /// To subscribe again is to start afresh, so it may show older rows than before. That is the way
    /// to be rid of an edit that the cluster has lost. This call takes as long as opening does, and
    /// every listener is reset.
    pub fn unsubscribe(&self, name: &str) -> Result<(), Error> {
        let outcome = self.state().unsubscribe(self.relation(name)?);
        self.announce_change();
        outcome
    }

    /// The names of all that the token's role may subscribe to.
    pub fn readable(&self) -> Vec<String> {
        let (app, role) = (self.app(), self.state().token.identity.role.clone());
        let readable = app.relations().filter(|&(id, _)| app.may_read(&role, app.feed_of(id)));
        readable.map(|(_, relation)| relation.name.clone()).collect()
    }

    /// The names of what the device has subscribed to.
    pub fn subscriptions(&self) -> Result<Vec<String>, Error> {
        Ok(self.state().core()?.subscribed().map(|it| self.app()[it].name.clone()).collect())
    }

    /// What is saved, safe and folded, and when the device last synced, in Unix time.
    pub fn status(&self) -> Result<Status, Error> {
        Ok(self.state().core()?.status())
    }

    /// How far `write` has come.
    pub fn stage(&self, write: WriteId) -> Result<Stage, Error> {
        Ok(self.state().core()?.stage(write))
    }

    /// Waits until a sync on another thread has taken `write` to `stage`. False after `timeout`.
    pub fn wait_for_stage(
        &self,
        write: WriteId,
        stage: Stage,
        timeout: Duration,
    ) -> Result<bool, Error> {
        let reached = |state: &mut State| Ok((state.core()?.stage(write) >= stage).then_some(()));
        Ok(self.wait(timeout, reached)?.is_some())
    }

    /// Replaces the token, as when it expires. The new one must name the same subject. Its role and
    /// claims may differ: writes that are already saved are judged by the token that they were saved under.
    pub fn set_token(&self, token: &str) -> Result<(), Error> {
        let mut state = self.state();
        let token = Token::parse(token, self.0.role.as_deref())?;
        let identify =
            |core: &mut Core, disk: &mut dyn Storage| core.identify(disk, &token.identity);
        state.transact(Commit::WhenThereIsRoom, identify).map_err(|error| match error {
            Error::Device(DeviceError::Disk(error)) => Error::Open(error),
            error => error,
        })?;
        state.token = token;
        drop(state);
        self.announce_change();
        Ok(())
    }

    /// Replaces [`Config::disk_bytes_max`].
    pub fn set_disk_bytes_max(&self, bytes: Option<u64>) -> Result<(), Error> {
        self.state().limit_disk(bytes.unwrap_or(u64::MAX))
    }

    pub(crate) fn relation(&self, name: &str) -> Result<RelationId, Error> {
        read::relation(self.app(), name)
    }

    pub(crate) fn network(&self) -> &Network {
        &self.0.network
    }

    pub(crate) fn state(&self) -> MutexGuard<'_, State> {
        lock(self.0.state())
    }

    /// `None` if another thread has it.
    pub(crate) fn try_state(&self) -> Option<MutexGuard<'_, State>> {
        match self.0.state().try_lock() {
            Ok(state) => Some(state),
            Err(TryLockError::Poisoned(poisoned)) => Some(poisoned.into_inner()),
            Err(TryLockError::WouldBlock) => None,
        }
    }

    fn announce_change(&self) {
        self.0.changed.notify_all();
        self.0.on_change.iter().filter(|_| !self.is_forked()).for_each(|on_change| on_change());
    }

    pub(crate) fn transact<T>(
        &self,
        call: impl FnOnce(&mut Core, &mut dyn Storage) -> Result<T, DeviceError>,
    ) -> Result<T, Error> {
        self.transact_with(Commit::Now(Term::Lasting), call)
    }

    pub(crate) fn transact_with<T>(
        &self,
        commit: Commit,
        call: impl FnOnce(&mut Core, &mut dyn Storage) -> Result<T, DeviceError>,
    ) -> Result<T, Error> {
        let outcome = self.state().transact(commit, call);
        self.announce_change();
        outcome
    }

    /// Calls `check` now and after each transaction, until it gives something or time is up.
    pub(crate) fn wait<T>(
        &self,
        timeout: Duration,
        mut check: impl FnMut(&mut State) -> Result<Option<T>, Error>,
    ) -> Result<Option<T>, Error> {
        let started = Instant::now();
        let mut state = self.state();
        loop {
            let found = check(&mut state)?;
            let left = timeout.saturating_sub(started.elapsed());
            if found.is_some() || left.is_zero() {
                return Ok(found);
            }
            state =
                self.0.changed.wait_timeout(state, left).unwrap_or_else(PoisonError::into_inner).0;
        }
    }
}

/// Locks despite an earlier panic, which may have been in the application's own closure.
/// [`State`] is never left half changed.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
