//! The C library's calls that change files and read the clock, as this program defines them.
//!
//! The linker prefers these to the library's own, for SQLite and for Rust's `std` alike. Outside a
//! [`Machine`](super::Machine), or on one with nothing wrong, each goes straight to the kernel.

#![allow(unsafe_code, reason = "each call has the contract of the one that it replaces")]

use std::{
    env,
    ffi::{CStr, OsStr},
    fs, io,
    ops::Range,
    os::{fd::BorrowedFd, unix::ffi::OsStrExt},
    path::{Path, PathBuf},
    sync::{LazyLock, Mutex, OnceLock},
};

use libc::{c_char, c_int, c_long, c_void, clockid_t, off_t, size_t, ssize_t, syscall, timespec};
use rustix::fs::FileType;

use super::{dials::Dials, unsynced::Unsynced};

/// How a machine tells its process where its folders are.
pub(super) const DATA_VARIABLE: &str = match DATA_VARIABLE_C.to_str() {
    Ok(name) => name,
    Err(_) => unreachable!(),
};
const DATA_VARIABLE_C: &CStr = c"DRIFTWOOD_LAB_DATA";
pub(super) const MEMORY_VARIABLE: &str = "DRIFTWOOD_LAB_MEMORY";
/// The witness's folder stands for a second disk, which loses power but never fills.
pub(super) const WITNESS_VARIABLE: &str = "DRIFTWOOD_WITNESS_DIR";

static INSIDE: OnceLock<Inside> = OnceLock::new();

/// The machine, as its process sees it.
struct Inside {
    data: PathBuf,
    witness: PathBuf,
    dials: Dials,
    /// Held throughout a call, so that an fsync never forgets a write that came after it.
    unsynced: Mutex<Unsynced>,
}

/// Puts this process's disk and clock under the machine that started it, if one did.
/// Call it first in `main`.
pub fn enter() -> io::Result<()> {
    if is_on_a_machine() {
        driftwood_edge::configure_allocator();
    }
    let folders = [DATA_VARIABLE, MEMORY_VARIABLE, WITNESS_VARIABLE].map(env::var_os);
    if let [Some(data), Some(memory), Some(witness)] = folders {
        let (dials, unsynced) = (Dials::open(memory.as_ref())?, Unsynced::open(memory.as_ref())?);
        let (data, witness) = (data.into(), witness.into());
        INSIDE.get_or_init(|| Inside { data, witness, dials, unsynced: unsynced.into() });
    }
    Ok(())
}

/// Whether a machine started this process. It does not allocate.
fn is_on_a_machine() -> bool {
    // SAFETY: the lab never changes its own environment.
    !unsafe { libc::getenv(DATA_VARIABLE_C.as_ptr()) }.is_null()
}

impl Inside {
    fn holds(&self, path: &Path) -> bool {
        path.starts_with(&self.data) || path.starts_with(&self.witness)
    }
}

/// An open file in the data folder, or the witness.
struct DataFile<'a> {
    descriptor: BorrowedFd<'a>,
    path: PathBuf,
    inside: &'static Inside,
}

impl DataFile<'_> {
    /// `None` for anything else, and while no fault concerns the disk.
    fn of(descriptor: c_int) -> Option<Self> {
        let inside = INSIDE.get().filter(|_| descriptor >= 0)?;
        (inside.dials.may_lose_power() || inside.dials.conditions().is_disk_full).then_some(())?;
        // SAFETY: the caller keeps it open during the call.
        let open = unsafe { BorrowedFd::borrow_raw(descriptor) };
        // First, because a signal handler may write to a pipe, and must not allocate.
        FileType::from_raw_mode(rustix::fs::fstat(open).ok()?.st_mode).is_file().then_some(())?;
        let path = fs::read_link(format!("/proc/self/fd/{descriptor}")).ok()?;
        let is_data = inside.holds(&path) && path.exists();
        is_data.then_some(Self { descriptor: open, path, inside })
    }

    fn write(&self, offset: u64, count: size_t, call: impl FnOnce() -> c_long) -> c_long {
        if self.inside.dials.conditions().is_disk_full && self.path.starts_with(&self.inside.data) {
            // SAFETY: this thread's own errno.
            unsafe { *libc::__errno_location() = libc::ENOSPC };
            return -1;
        }
        self.change(offset..offset + count as u64, call)
    }

    fn change(&self, span: Range<u64>, call: impl FnOnce() -> c_long) -> c_long {
        let unsynced = self.inside.unsynced.lock().expect("a panic here aborts");
        if self.inside.dials.may_lose_power() {
            unsynced.save(self.descriptor, &self.path, span).expect("cannot log a write");
        }
        call()
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn write(file: c_int, bytes: *const c_void, count: size_t) -> ssize_t {
    let call = || unsafe { syscall(libc::SYS_write, file, bytes, count) };
    let Some(file) = DataFile::of(file) else { return call() as ssize_t };
    file.write(rustix::fs::tell(file.descriptor).unwrap_or(0), count, call) as ssize_t
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite(
    file: c_int,
    bytes: *const c_void,
    count: size_t,
    at: off_t,
) -> ssize_t {
    let call = || unsafe { syscall(libc::SYS_pwrite64, file, bytes, count, at) };
    DataFile::of(file).map_or_else(call, |file| file.write(at as u64, count, call)) as ssize_t
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(file: c_int, bytes: *const c_void, n: size_t, at: off_t) -> ssize_t {
    unsafe { pwrite(file, bytes, n, at) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn ftruncate(file: c_int, length: off_t) -> c_int {
    let call = || unsafe { syscall(libc::SYS_ftruncate, file, length) };
    DataFile::of(file).map_or_else(call, |file| file.change(length as u64..u64::MAX, call)) as c_int
}

#[unsafe(no_mangle)]
unsafe extern "C" fn ftruncate64(file: c_int, length: off_t) -> c_int {
    unsafe { ftruncate(file, length) }
}

#[unsafe(no_mangle)]
extern "C" fn fsync(file: c_int) -> c_int {
    sync(libc::SYS_fsync, file)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: c_int) -> c_int {
    sync(libc::SYS_fdatasync, file)
}

fn sync(number: c_long, file: c_int) -> c_int {
    // SAFETY: it takes no pointer.
    let call = || unsafe { syscall(number, file) } as c_int;
    let Some(file) = DataFile::of(file) else { return call() };
    let unsynced = file.inside.unsynced.lock().expect("a panic here aborts");
    let outcome = call();
    if outcome == 0 {
        unsynced.forget(&file.path);
    }
    outcome
}

#[unsafe(no_mangle)]
unsafe extern "C" fn unlink(name: *const c_char) -> c_int {
    if let Some(inside) = INSIDE.get()
        && let path = Path::new(OsStr::from_bytes(unsafe { CStr::from_ptr(name) }.to_bytes()))
        && inside.holds(path)
    {
        inside.unsynced.lock().expect("a panic here aborts").forget(path);
    }
    unsafe { libc::unlinkat(libc::AT_FDCWD, name, 0) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    type Call = unsafe extern "C" fn(clockid_t, *mut timespec) -> c_int;
    /// The library's own, which needs no system call.
    static REAL: LazyLock<Call> = LazyLock::new(|| unsafe {
        std::mem::transmute(libc::dlsym(libc::RTLD_NEXT, c"clock_gettime".as_ptr()))
    });
    const SECOND_NS: i64 = 1_000_000_000;

    let outcome = unsafe { REAL(clock, time) };
    if let (0, libc::CLOCK_REALTIME, Some(inside)) = (outcome, clock, INSIDE.get()) {
        let time = unsafe { &mut *time };
        let skew_ns = (inside.dials.conditions().clock_skew_s * SECOND_NS as f64) as i64;
        let extra_ns = skew_ns.saturating_add(time.tv_nsec);
        time.tv_sec += extra_ns.div_euclid(SECOND_NS);
        time.tv_nsec = extra_ns.rem_euclid(SECOND_NS);
    }
    outcome
}
