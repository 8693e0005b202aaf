//! What a commit of the database says of the whole folder, so that no old or missing part passes for sound.
//!
//! Each entry's own checksum shows only that it was once written. A release from before the manifest leaves
//! this one as it is, so it describes the folder only beside the head that it names.

use std::num::Wrapping;

use serde::{Deserialize, Serialize};

use crate::witness::HEAD_KEY;

/// In none of the protocol's spaces, and next to the head, so that a commit writes no further page.
pub(crate) const MANIFEST_KEY: &[u8] = b"\0manifest";

/// Whether the entry under `key` is the store's own, and not its replica's.
pub(crate) fn is_reserved(key: &[u8]) -> bool {
    key == HEAD_KEY || key == MANIFEST_KEY
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// The id of the commit's head.
    pub(crate) head: u128,
    /// One more than that of the database's previous head.
    pub(crate) number: u64,
    /// Of the checksums of all other entries.
    pub(crate) sum: Wrapping<u64>,
    /// Later commits may be in the redo log, whose file has been synced.
    pub(crate) has_redo_log: bool,
}

impl Manifest {
    pub(crate) fn encode(self) -> Vec<u8> {
        postcard::to_stdvec(&self).expect("a vector grows")
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}
