//! A layer under SQLite that checks each page against what was last read or written there.
//!
//! A value's checksum does not cover SQLite's own page headers, and a damaged header can hide whole
//! rows. The check at open finds that, and it reads every page. So from then on it is enough that no
//! page changes by itself. The checksums are kept in memory, and nothing on the disk is different.
//! Cost: a hash for each page that is read or written, and about 25 bytes for each page.

#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::sync::Once;

use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) const PAGE_BYTES: u32 = 4096;

/// The layer below. It keeps other processes out, and so has the log's index in memory. The usual one
/// maps a file for that, and a write to it kills the process if a copy-on-write disk is full.
pub(crate) const UNCHECKED: &CStr = if cfg!(windows) { c"win32" } else { c"unix-excl" };

/// An open file's methods point here.
#[repr(C)]
struct Checked {
    methods: sqlite3_io_methods,
    below: &'static sqlite3_io_methods,
    /// By the page's place in the file.
    checksums: BTreeMap<i64, u32>,
    /// Every write then fails. SQLite tells nobody if a page is damaged as it folds the log in.
    is_damaged: bool,
}

/// The name of the layer, for a connection that is its database's only writer.
pub(crate) fn checked() -> &'static CStr {
    const NAME: &CStr = c"driftwood";
    static REGISTERED: Once = Once::new();
    // SAFETY: the copy lives for good, and differs only in what it does after opening a file.
    REGISTERED.call_once(|| unsafe {
        let vfs = sqlite3_vfs { zName: NAME.as_ptr(), xOpen: Some(open), ..*below() };
        ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 0);
    });
    NAME
}

fn below() -> *mut sqlite3_vfs {
    // SAFETY: it takes any name. This one is built in, so the result is never null.
    unsafe { ffi::sqlite3_vfs_find(UNCHECKED.as_ptr()) }
}

// SAFETY, of all that follows: SQLite passes valid files and buffers, makes one call on a file at a time,
// and calls these methods only for a file whose `pMethods` `open` has pointed at a `Checked`.

unsafe extern "C" fn open(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    out_flags: *mut c_int,
) -> c_int {
    unsafe {
        let vfs = below();
        let code =
            (*vfs).xOpen.map_or(ffi::SQLITE_MISUSE, |it| it(vfs, name, file, flags, out_flags));
        let has_pages = flags & (ffi::SQLITE_OPEN_MAIN_DB | ffi::SQLITE_OPEN_WAL) != 0;
        if code == ffi::SQLITE_OK && has_pages {
            let below = &*(*file).pMethods;
            let methods = sqlite3_io_methods {
                xRead: Some(read),
                xWrite: Some(write),
                xTruncate: Some(truncate),
                xClose: Some(close),
                ..*below
            };
            let checked =
                Box::new(Checked { methods, below, checksums: BTreeMap::new(), is_damaged: false });
            (*file).pMethods = Box::into_raw(checked).cast();
        }
        code
    }
}

unsafe fn state<'a>(file: *mut sqlite3_file) -> &'a mut Checked {
    unsafe { &mut *(*file).pMethods.cast_mut().cast() }
}

/// The checksum of what a call has read or written, if that is one whole page.
unsafe fn checksum(code: c_int, bytes: *const c_void, length: c_int) -> Option<u32> {
    let is_page = code == ffi::SQLITE_OK && length.cast_unsigned() == PAGE_BYTES;
    is_page.then(|| xxh3_64(unsafe { &*bytes.cast::<[u8; PAGE_BYTES as usize]>() }) as u32)
}

unsafe extern "C" fn read(
    file: *mut sqlite3_file,
    bytes: *mut c_void,
    length: c_int,
    at: i64,
) -> c_int {
    unsafe {
        let code =
            state(file).below.xRead.map_or(ffi::SQLITE_MISUSE, |it| it(file, bytes, length, at));
        match checksum(code, bytes, length) {
            Some(found) if found != *state(file).checksums.entry(at).or_insert(found) => {
                state(file).is_damaged = true;
                ffi::SQLITE_CORRUPT
            }
            _ => code,
        }
    }
}

unsafe extern "C" fn write(
    file: *mut sqlite3_file,
    bytes: *const c_void,
    length: c_int,
    at: i64,
) -> c_int {
    unsafe {
        if state(file).is_damaged {
            return ffi::SQLITE_CORRUPT;
        }
        let code =
            state(file).below.xWrite.map_or(ffi::SQLITE_MISUSE, |it| it(file, bytes, length, at));
        let checksums = &mut state(file).checksums;
        let overlapped = at - i64::from(PAGE_BYTES - 1)..at + i64::from(length);
        checksums.extract_if(overlapped, |_, _| true).for_each(drop);
        checksums.extend(checksum(code, bytes, length).map(|checksum| (at, checksum)));
        code
    }
}

unsafe extern "C" fn truncate(file: *mut sqlite3_file, length: i64) -> c_int {
    unsafe {
        state(file).checksums.split_off(&(length - i64::from(PAGE_BYTES - 1)));
        state(file).below.xTruncate.map_or(ffi::SQLITE_MISUSE, |it| it(file, length))
    }
}

unsafe extern "C" fn close(file: *mut sqlite3_file) -> c_int {
    unsafe {
        let below = Box::<Checked>::from_raw((*file).pMethods.cast_mut().cast()).below;
        (*file).pMethods = below;
        below.xClose.map_or(ffi::SQLITE_MISUSE, |it| it(file))
    }
}
