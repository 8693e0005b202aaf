//! How a call ends.

use std::{
    cell::RefCell,
    ffi::{CString, c_char},
    panic::{AssertUnwindSafe, catch_unwind},
};

use crate::{DriftwoodError, error::Result};

thread_local! {
    static MESSAGE: RefCell<CString> = RefCell::default();
}

/// How a call ended. After a failure, see `driftwood_error_message`. None costs a saved write.
#[repr(C)]
pub enum DriftwoodResult {
    /// It succeeded.
    Ok,
    /// A poll found nothing yet. This is no failure.
    Pending,
    /// A mistake in the program: a name, key, option, SQL file or token that does not fit.
    Invalid,
    /// The SQL file does not grant this to the token's role.
    Forbidden,
    /// One write is by itself beyond the SQL file's limits. Make it in smaller parts.
    OverLimit,
    /// The disk is full, and the write was not saved.
    DiskFull,
    /// Another device has the folder open.
    Locked,
    /// The disk failed, or the folder is damaged.
    Storage,
    /// The edge does not accept the token. Set a new one, and sync again.
    Unauthorized,
    /// The edge will not accept this sync, however often it is tried.
    Refused,
    /// No edge could be reached. That is what being offline looks like.
    Unavailable,
    /// The device has been closed.
    Closed,
    /// A bug in Driftwood. The device reads its folder again at the next call.
    Internal,
    /// A newer version of Driftwood wrote the folder. It is intact, and holds writes: keep it.
    NewerFolder,
}

/// What this thread's last failure was, and what to do about it. Valid until its next failure.
#[unsafe(no_mangle)]
pub extern "C" fn driftwood_error_message() -> *const c_char {
    // A thread's own variables are gone by the time that `atexit` handlers run.
    let message = MESSAGE.try_with(|message| message.borrow().as_ptr());
    message.unwrap_or(
        c"the call failed as its thread was ending, so only its result can say why".as_ptr(),
    )
}

/// Makes a call for C.
pub(super) fn call(body: impl FnOnce() -> Result<()>) -> DriftwoodResult {
    poll(|| body().map(Some))
}

/// Makes a call that may find nothing yet.
pub(super) fn poll(body: impl FnOnce() -> Result<Option<()>>) -> DriftwoodResult {
    let (result, message) = match catch_unwind(AssertUnwindSafe(body)) {
        Ok(Ok(Some(()))) => return DriftwoodResult::Ok,
        Ok(Ok(None)) => return DriftwoodResult::Pending,
        Ok(Err(error)) => (DriftwoodResult::from(&error), error.to_string()),
        Err(_) => (DriftwoodResult::Internal, "Driftwood panicked; please report it".into()),
    };
    let message = CString::new(message.replace('\0', " ")).unwrap_or_default();
    _ = MESSAGE.try_with(|last| last.replace(message));
    result
}

impl From<&DriftwoodError> for DriftwoodResult {
    fn from(error: &DriftwoodError) -> Self {
        match error {
            DriftwoodError::Invalid(_) => Self::Invalid,
            DriftwoodError::Forbidden(_) => Self::Forbidden,
            DriftwoodError::OverLimit(_) => Self::OverLimit,
            DriftwoodError::DiskFull(_) => Self::DiskFull,
            DriftwoodError::Locked(_) => Self::Locked,
            DriftwoodError::Storage(_) => Self::Storage,
            DriftwoodError::Unauthorized(_) => Self::Unauthorized,
            DriftwoodError::Refused(_) => Self::Refused,
            DriftwoodError::Unavailable(_) => Self::Unavailable,
            DriftwoodError::Closed(_) => Self::Closed,
            DriftwoodError::NewerFolder(_) => Self::NewerFolder,
            DriftwoodError::Internal(_) => Self::Internal,
        }
    }
}
