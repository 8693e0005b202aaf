//! A thread that keeps a device synced.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use driftwood_device::sync::Schedule;

use super::signal::{Call, Signal};
use crate::{Device, Error, SyncReport};

/// A thread that syncs a device. Dropping this stops it, after the request in flight.
#[must_use = "dropping this stops the syncing"]
pub struct BackgroundSync {
    signal: Arc<Signal>,
    syncs_begun: Arc<AtomicU64>,
    thread: Option<JoinHandle<()>>,
    /// The process that has the thread. A fork of it has not.
    process: u32,
}

impl Device {
    /// Syncs now, and then at least every `interval`, less often while syncs fail.
    ///
    /// `on_sync` is told how each sync ended. It may call the device, say to replace the token.
    ///
    /// ```no_run
    /// # use driftwood::{Device, Error};
    /// # fn fetch_token() -> String { String::new() }
    /// # fn example(device: &Device) {
    /// let handle = device.clone();
    /// let syncing = device.sync_in_background(std::time::Duration::from_secs(30), move |outcome| {
    ///     if let Err(Error::Unauthorized { .. }) = outcome {
    ///         handle.set_token(&fetch_token()).expect("the token names this device");
    ///     }
    /// });
    /// syncing.wake(); // When the network comes back, say.
    /// # }
    /// ```
    pub fn sync_in_background(
        &self,
        interval: Duration,
        mut on_sync: impl FnMut(Result<SyncReport, Error>) + Send + 'static,
    ) -> BackgroundSync {
        let (device, signal) = (self.clone(), Arc::new(Signal::default()));
        let (handle, syncs_begun) = (signal.clone(), Arc::new(AtomicU64::new(0)));
        let begun = syncs_begun.clone();
        let thread = thread::spawn(move || {
            let mut schedule =
                Schedule::new(interval, device.network().retry, driftwood_store::random() as u64);
            loop {
                begun.fetch_add(1, Ordering::SeqCst);
                let outcome = device.sync_until_stopped(&signal, &mut |_| {});
                if signal.is_stopped() || matches!(outcome, Err(Error::Closed | Error::Forked)) {
                    return;
                }
                let wait = schedule.next_wait(outcome.is_ok());
                if catch_unwind(AssertUnwindSafe(|| on_sync(outcome))).is_err() {
                    tracing::error!("the application panicked when it was told of a sync");
                }
                if !signal.sleep(wait, Call::Wake) {
                    return;
                }
            }
        });
        BackgroundSync {
            signal: handle,
            syncs_begun,
            thread: Some(thread),
            process: std::process::id(),
        }
    }
}

impl BackgroundSync {
    /// Starts the next sync without waiting for the interval.
    ///
    /// Returns which call of `on_sync`, from 1, will be the first for a sync that began after this.
    pub fn wake(&self) -> u64 {
        let next = self.syncs_begun.load(Ordering::SeqCst) + 1;
        self.signal.raise(Call::Wake);
        next
    }

    /// The same as dropping it, but does not wait for the request in flight.
    pub fn stop(mut self) {
        self.thread.take_if(|_| self.process == std::process::id());
    }
}

impl Drop for BackgroundSync {
    fn drop(&mut self) {
        if self.process != std::process::id() {
            return std::mem::forget(self.thread.take());
        }
        self.signal.raise(Call::Stop);
        // `on_sync` may drop this, and a thread cannot wait for itself.
        let other = self.thread.take().filter(|it| it.thread().id() != thread::current().id());
        if other.is_some_and(|thread| thread.join().is_err()) {
            tracing::error!("background syncing had ended with a panic");
        }
    }
}
