//! An edge's redo log, as a damaged disk may return it.

use driftwood_store::Replay;
use xxhash_rust::xxh3::xxh3_64;

use super::{Samples, named};

/// The input is read as a file, and then as the body of a record whose checksum is right.
pub fn log(input: &[u8]) -> Option<()> {
    Replay::read(input, 0, &[1]);
    let frame = [xxh3_64(input), input.len() as u64].map(u64::to_le_bytes);
    let mut file = [frame.as_flattened(), input].concat();
    Replay::read(&file, 0, &[1]).writes.iter().next()?;
    file.pop();
    assert_eq!(Replay::read(&file, 0, &[1]).writes.iter().len(), 0, "a torn record counts");
    Some(())
}

pub fn bodies() -> Samples {
    named([("put-and-delete", [&[0; 32][..], b"\x02\x01a\x01\x01x\x01b\x00", &[0; 32]].concat())])
}
