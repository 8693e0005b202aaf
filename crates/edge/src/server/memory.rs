//! The allocator, and returning freed memory to the system (`journal/ticks.md`).

use std::{ffi::c_long, time::Duration};

use libmimalloc_sys as mi;
/// For `#[global_allocator]`, in a program that runs an edge.
pub use mimalloc::MiMalloc as Allocator;

const TRIM_EVERY: Duration = Duration::from_secs(10);
/// How much address space is mapped at a time. It counts against `RLIMIT_DATA`, used or not.
const ARENA_KIB: c_long = 64 << 10;
const PURGE_DELAY_MS: c_long = 25;

/// Call it first in `main`, before anything is allocated. `MIMALLOC_*` variables still have the last word.
pub fn configure_allocator() {
    let options = [
        (mi::mi_option_arena_reserve, ARENA_KIB),
        (mi::mi_option_purge_delay, PURGE_DELAY_MS),
        // Off: huge pages save CPU, and take more memory. Set `MIMALLOC_ALLOW_THP=2` where that is to spare.
        (mi::mi_option_allow_thp, 0),
    ];
    for (option, value) in options {
        #[allow(unsafe_code, reason = "it takes no pointer, and no other thread runs yet")]
        unsafe {
            mi::mi_option_set_default(option, value);
        }
    }
}

/// SQLite and TLS use the C library's heap, which by itself only ever gives back its end.
pub(super) async fn give_back_regularly() {
    loop {
        tokio::time::sleep(TRIM_EVERY).await;
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        #[allow(
            unsafe_code,
            reason = "it takes no pointer, and any thread may call it at any time"
        )]
        unsafe {
            libc::malloc_trim(0);
        }
    }
}
