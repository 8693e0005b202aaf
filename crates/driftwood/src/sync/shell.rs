//! The sync loop's surroundings on a thread that may block.

use std::cell::RefCell;
use std::time::{Duration, SystemTime};

use driftwood_device::sync::{self, Traffic, Waits};
use driftwood_protocol::{Storage, device::Device as Core};
use driftwood_store::Term;

use super::link::Link;
use super::meter::Meter;
use super::signal::{Call, Signal};
use crate::device::lock;
use crate::state::Commit;
use crate::{Device, DeviceError, Error, StoreError, SyncProgress};

/// It lasts for one sync.
pub(super) struct Shell<'a> {
    device: &'a Device,
    signal: &'a Signal,
    on_progress: RefCell<&'a mut dyn FnMut(SyncProgress)>,
    meter: Meter,
}

impl<'a> Shell<'a> {
    pub(super) fn new(
        device: &'a Device,
        signal: &'a Signal,
        on_progress: &'a mut dyn FnMut(SyncProgress),
    ) -> Self {
        Self { device, signal, on_progress: RefCell::new(on_progress), meter: Meter::default() }
    }
}

impl<'a> sync::Shell for Shell<'a> {
    type DiskError = StoreError;
    type Link = Link<'a>;

    fn now(&self) -> Duration {
        self.device.network().made_at.elapsed()
    }

    fn unix_ms(&self) -> Option<u64> {
        SystemTime::UNIX_EPOCH.elapsed().ok().map(|time| time.as_millis() as u64)
    }

    async fn sleep(&self, time: Duration) -> bool {
        self.signal.sleep(time, Call::Stop)
    }

    fn is_stopped(&self) -> bool {
        self.signal.is_stopped()
    }

    fn take_turn(&self) -> impl Sized {
        lock(&self.device.network().turn)
    }

    fn token(&self) -> String {
        self.device.state().token.text.clone()
    }

    async fn with_core<T>(&self, call: impl FnOnce(&mut Core) -> T) -> Result<T, Error> {
        self.device.state().core().map(call)
    }

    async fn transact<T>(
        &self,
        commit: sync::Commit,
        call: impl FnOnce(&mut Core, &mut dyn Storage) -> Result<T, DeviceError>,
    ) -> Result<T, Error> {
        let commit = match commit {
            sync::Commit::Now => Commit::Now(Term::Lasting),
            sync::Commit::WhenThereIsRoom => Commit::WhenThereIsRoom,
        };
        self.device.transact_with(commit, call)
    }

    fn prepare_to_send(&self) -> Result<(), Error> {
        self.device.state().update_witness()
    }

    fn trim_disk(&self) {
        self.device.state().trim_disk();
    }

    fn tell_progress(&self, progress: SyncProgress) {
        self.on_progress.borrow_mut()(progress);
    }

    fn link(&self, edge: &str, silence: Duration, connect_within: Duration) -> Link<'a> {
        self.device.network().settings.link(edge, silence, connect_within, &self.meter)
    }

    fn traffic(&self) -> Traffic {
        self.meter.traffic()
    }

    fn take_waits(&self) -> Waits {
        self.meter.take_waits()
    }
}

impl Drop for Shell<'_> {
    fn drop(&mut self) {
        self.meter.end();
    }
}
