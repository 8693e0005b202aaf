//! Which build this is.

use std::{
    ffi::{CString, c_char},
    sync::LazyLock,
};

/// Which build this is: its release and commit, and its storage and protocol versions. Do not free it.
#[unsafe(no_mangle)]
pub extern "C" fn driftwood_version() -> *const c_char {
    static VERSION: LazyLock<CString> =
        LazyLock::new(|| CString::new(crate::version()).unwrap_or_default());
    VERSION.as_ptr()
}
