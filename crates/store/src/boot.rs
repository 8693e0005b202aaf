//! What the system says of its present boot.

use xxhash_rust::xxh3::xxh3_128;

/// Linux and Android draw a random id at each boot.
pub(crate) fn id() -> Option<u128> {
    let id = std::fs::read("/proc/sys/kernel/random/boot_id").ok();
    id.filter(|id| id.len() >= 32).map(|id| xxh3_128(&id))
}

/// Differs after each boot. Unlike an [`id`], it may have been that of an earlier boot of an image.
pub(crate) fn name() -> Option<u128> {
    #[cfg(any(target_vendor = "apple", windows))]
    return system::boot().map(|bytes| xxh3_128(&bytes));
    #[cfg(not(any(target_vendor = "apple", windows)))]
    id()
}

#[cfg(target_vendor = "apple")]
#[allow(unsafe_code)]
mod system {
    use std::ptr::null_mut;

    /// A sandbox may withhold it.
    pub(super) fn boot() -> Option<[u8; 64]> {
        let (mut uuid, mut length) = ([0_u8; 64], 64);
        let (name, to) = (c"kern.bootsessionuuid".as_ptr(), uuid.as_mut_ptr().cast());
        // SAFETY: `to` has `length` bytes, and no value is set.
        let failure = unsafe { libc::sysctlbyname(name, to, &mut length, null_mut(), 0) };
        (failure == 0).then_some(uuid)
    }
}

#[cfg(windows)]
#[allow(unsafe_code)]
mod system {
    use std::ffi::{c_char, c_void};
    use std::ptr::null_mut;

    const HKEY_LOCAL_MACHINE: isize = 0x8000_0002_u32.cast_signed() as isize;
    const RRF_RT_REG_DWORD: u32 = 0x10;

    #[link(name = "advapi32")]
    unsafe extern "system" {
        fn RegGetValueA(
            root: isize,
            key: *const c_char,
            name: *const c_char,
            flags: u32,
            kind: *mut u32,
            data: *mut c_void,
            length: *mut u32,
        ) -> i32;
    }

    /// The number of boots so far.
    pub(super) fn boot() -> Option<[u8; 4]> {
        let key = cr"SYSTEM\CurrentControlSet\Control\Session Manager\Memory Management\PrefetchParameters";
        let (mut count, mut length) = ([0_u8; 4], 4);
        let (key, name, to) = (key.as_ptr(), c"BootId".as_ptr(), count.as_mut_ptr().cast());
        // SAFETY: `to` has `length` bytes, and both strings end in a zero.
        let failure = unsafe {
            RegGetValueA(
                HKEY_LOCAL_MACHINE,
                key,
                name,
                RRF_RT_REG_DWORD,
                null_mut(),
                to,
                &mut length,
            )
        };
        (failure == 0).then_some(count)
    }
}

/// The seconds since the system began. They go on while the system sleeps, and nobody can set them.
#[cfg(unix)]
pub fn uptime_s() -> Option<i64> {
    use rustix::time::{ClockId, clock_gettime};
    #[cfg(any(target_os = "linux", target_os = "android"))]
    let clock = ClockId::Boottime;
    #[cfg(not(any(target_os = "linux", target_os = "android")))]
    let clock = ClockId::Monotonic;
    Some(clock_gettime(clock).tv_sec)
}

/// This system does not tell.
#[cfg(not(unix))]
pub fn uptime_s() -> Option<i64> {
    None
}
