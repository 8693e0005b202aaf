//! SQLite's log, as a damaged disk may return it.

use driftwood_store::intact_log_bytes;

use super::{Samples, named};

/// Those of the log and of its first frame.
const HEADERS_BYTES: usize = 32 + 24;
const PAGE_BYTES: usize = 4096;

/// The input is read as a file, and then as the page of a bad frame, whose cells are scanned.
pub fn log(input: &[u8]) -> Option<()> {
    assert!(intact_log_bytes(input) <= input.len() as u64);
    let mut file = [&[0; HEADERS_BYTES], input].concat();
    file.resize(HEADERS_BYTES + PAGE_BYTES, 0);
    assert_eq!(intact_log_bytes(&file), 0, "a log without a header has a commit");
    Some(())
}

pub fn pages() -> Samples {
    named([("leaf", b"\x0a\0\0\0\x01\0\x0a\0\0\x0a\x09\x03\x0e\x16kv\0\0\0\0")])
}
