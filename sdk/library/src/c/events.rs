//! Changes and syncs, which the application polls for on a thread of its choice.

use std::{ffi::c_char, mem::MaybeUninit};

use super::{
    arguments::{given, put, text},
    result::{DriftwoodResult, call, poll},
    rows::DriftwoodRows,
};
use crate::{Change, Device, Listener, SyncReport, SyncWatch};

/// What one write or one download did. Free both lists of rows.
#[repr(C)]
pub struct DriftwoodChange {
    /// Forget all rows first. The first change is a reset, and so is one that stands for many.
    pub is_reset: bool,
    /// The rows that went. Apply these first: an edited row is removed, and then added.
    pub removed: DriftwoodRows,
    /// The rows that came.
    pub added: DriftwoodRows,
}

/// Listens to the changes of `name`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftwood_listen(
    device: Option<&Device>,
    name: *const c_char,
    listener: Option<&mut MaybeUninit<Box<Listener>>>,
) -> DriftwoodResult {
    call(|| given(device)?.listen(unsafe { text(name) }?).map(|it| put(listener, Box::new(it))))
}

/// The next change, or `DRIFTWOOD_RESULT_PENDING` after `timeout_ms`. With zero it waits for nothing,
/// not even for a download that is being merged, so it suits a game's loop.
#[unsafe(no_mangle)]
pub extern "C" fn driftwood_listener_poll(
    listener: Option<&Listener>,
    timeout_ms: u32,
    change: Option<&mut MaybeUninit<DriftwoodChange>>,
) -> DriftwoodResult {
    poll(|| {
        let (place, found) = (given(change)?, given(listener)?.poll(timeout_ms)?);
        Ok(found.map(|Change { is_reset, removed, added }| {
            place.write(DriftwoodChange { is_reset, removed: removed.into(), added: added.into() });
        }))
    })
}

/// Stops listening.
#[unsafe(no_mangle)]
pub extern "C" fn driftwood_listener_free(listener: Option<Box<Listener>>) {
    drop(listener);
}

/// Asks for a sync, and returns at once. `watch`, unless null, is set to a watch whose first outcome
/// covers every earlier write.
#[unsafe(no_mangle)]
pub extern "C" fn driftwood_sync(
    device: Option<&Device>,
    watch: Option<&mut MaybeUninit<Box<SyncWatch>>>,
) -> DriftwoodResult {
    call(|| given(device).map(|device| put(watch, Box::new(device.sync()))))
}

/// Watches the syncs that end from now on.
#[unsafe(no_mangle)]
pub extern "C" fn driftwood_watch_syncs(
    device: Option<&Device>,
    watch: Option<&mut MaybeUninit<Box<SyncWatch>>>,
) -> DriftwoodResult {
    call(|| given(device).map(|device| put(watch, Box::new(device.watch_syncs()))))
}

/// The next sync's report or failure, or `DRIFTWOOD_RESULT_PENDING` after `timeout_ms`.
#[unsafe(no_mangle)]
pub extern "C" fn driftwood_sync_watch_poll(
    watch: Option<&SyncWatch>,
    timeout_ms: u32,
    report: Option<&mut MaybeUninit<SyncReport>>,
) -> DriftwoodResult {
    poll(|| Ok(given(watch)?.poll(timeout_ms)?.map(|found| put(report, found))))
}

/// Stops watching. The sync goes on.
#[unsafe(no_mangle)]
pub extern "C" fn driftwood_sync_watch_free(watch: Option<Box<SyncWatch>>) {
    drop(watch);
}
