//! Reading what C passes in, and writing where it wants an answer.

use std::{
    ffi::{CStr, c_char},
    mem::MaybeUninit,
    slice,
};

use crate::{DriftwoodError, error::Result};

pub(super) fn given<T>(pointer: Option<T>) -> Result<T> {
    pointer.ok_or_else(|| DriftwoodError::Invalid("an argument is null, and may not be".into()))
}

/// A null is fine if there are no items.
pub(super) unsafe fn list<'a, T>(first: *const T, count: usize) -> Result<&'a [T]> {
    if count == 0 {
        return Ok(&[]);
    }
    given((!first.is_null()).then(|| unsafe { slice::from_raw_parts(first, count) }))
}

pub(super) unsafe fn text<'a>(start: *const c_char) -> Result<&'a str> {
    utf8(given((!start.is_null()).then(|| unsafe { CStr::from_ptr(start) }))?.to_bytes())
}

pub(super) unsafe fn texts(first: *const *const c_char, count: usize) -> Result<Vec<String>> {
    unsafe { list(first, count)?.iter().map(|&start| text(start).map(String::from)).collect() }
}

pub(super) fn utf8(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).map_err(|_| DriftwoodError::Invalid("text must be UTF-8".into()))
}

/// Drops `answer` if the caller has no use for it.
pub(super) fn put<T>(place: Option<&mut MaybeUninit<T>>, answer: T) {
    if let Some(place) = place {
        place.write(answer);
    }
}
