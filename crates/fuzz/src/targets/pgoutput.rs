//! What PostgreSQL streams to a follower.

use driftwood_follow::pgoutput::{Message, decode};

use super::{Samples, named};

/// A message that has lost its last byte must not be taken for a whole one.
pub fn message(input: &[u8]) -> Option<()> {
    if decode(input)? != Message::Other {
        assert_eq!(decode(&input[..input.len() - 1]), None);
    }
    Some(())
}

pub fn messages() -> Samples {
    named([
        ("relation", &b"R\0\0@\x01public\0t\0d\0\x01\x01id\0\0\0\0\x14\xff\xff\xff\xff"[..]),
        ("begin", b"B\0\0\0\0\x01\0\0\0\0\x03\0\0\0\0\0\0\0\0\x02\xe0"),
        ("commit", b"C\0\0\0\0\0\x01\0\0\0\0\0\0\0\x01\0\0\x30\0\x03\0\0\0\0\0\0"),
        ("emitted", b"M\x01\0\0\0\0\x01\0\0\0driftwood\0\0\0\0\x06marker"),
        ("insert", b"I\0\0@\x01N\0\x02t\0\0\0\x017n"),
        ("update", b"U\0\0@\x01K\0\x02t\0\0\0\x017nN\0\x02t\0\0\0\x018u"),
        ("delete", b"D\0\0@\x01O\0\x01t\0\0\0\x018"),
        ("truncate", b"T\0\0\0\x02\x01\0\0@\x01\0\0@\x02"),
    ])
}
