//! Returning freed memory to the system.
//!
//! A catalog that arrives at once, or a whole download, leaves megabytes free in the middle of the
//! heap, and the C library by itself only ever gives back the end of it.

use std::time::Duration;

const TRIM_EVERY: Duration = Duration::from_secs(10);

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
