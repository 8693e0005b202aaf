//! The one place where the `driftwood` command handles signals.

use std::{
    io, process,
    sync::{Mutex, PoisonError},
    thread,
};

use signal_hook::{
    consts::{SIGHUP, SIGINT, SIGTERM},
    iterator::{Handle, Signals},
    low_level::emulate_default_handler,
};

/// What a service manager and Ctrl-C send.
pub const STOP: &[i32] = &[SIGTERM, SIGINT];
/// Those, and the loss of the terminal. To handle that undoes `nohup`.
pub const STOP_OR_HANGUP: &[i32] = &[SIGTERM, SIGINT, SIGHUP];

static LISTENER: Mutex<Option<Handle>> = Mutex::new(None);

/// Has a thread run `action` at each of `signals`, in place of any earlier action.
pub fn on(signals: &[i32], action: impl FnMut(i32) + Send + 'static) -> io::Result<()> {
    let mut signals = Signals::new(signals)?;
    let earlier = LISTENER.lock().unwrap_or_else(PoisonError::into_inner).replace(signals.handle());
    earlier.inspect(Handle::close);
    let listen = move || signals.forever().for_each(action);
    thread::Builder::new().name("signals".into()).spawn(listen).map(drop)
}

/// Has [`STOP`] end a container's first process too. The kernel drops the signals that this has no handler for.
pub fn stand_in_for_init() -> io::Result<()> {
    if process::id() == 1 { on(STOP, |signal| end_by(signal)) } else { Ok(()) }
}

/// Ends the process as `signal` would without a handler, or else with the status that a shell gives for that.
pub fn end_by(signal: i32) -> ! {
    if process::id() != 1 {
        _ = emulate_default_handler(signal);
    }
    process::exit(128 + signal)
}
