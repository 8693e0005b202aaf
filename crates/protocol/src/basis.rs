//! The table rows under a device's views, which it carries when it cannot [carry every edit](crate::relay).
//!
//! An edge that lacks an edit cannot tell whether its own writes beat that edit. So an edge whose unsettled
//! edits exceed what a device carries says so, and the device then *gathers* the unsettled rows that its
//! views rest on, as encrypted [excerpts](driftwood_flow::Excerpt). An edge that cannot make the device
//! current is handed those, and answers with a [`Preview`] of the merge. It keeps none of them.
//!
//! Each question is a request of its own. These types are `FEATURE_BASIS_V1`, in postcard.
//! Cost: none while a device carries all that is unsettled. Otherwise about 20 bytes for each such row.

use bytes::Bytes;
use driftwood_flow::{Preview, RelationId, Wanted};
use driftwood_lattice::DotSet;
use serde::{Deserialize, Serialize};

use crate::VersionId;

/// The most bytes in a question. The rest of a request that has one is small.
pub(crate) const QUESTION_BYTES_MAX: usize = 3 << 20;

/// An edge's word that some edits or SQL files may not be on every edge, and are too much to carry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Overflow {
    /// Their dots.
    pub dots: DotSet,
    /// Changes when what was encrypted earlier may no longer open.
    pub key_id: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Question {
    pub relation: RelationId,
    /// That of the edition which is meant.
    pub form: u32,
    pub subject: Subject,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Subject {
    Gather(Gather),
    Review(Review),
}

/// Asks for the unsettled rows under some of the device's derivations.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Gather {
    /// The dots of those derivations.
    pub listed: DotSet,
    /// The edits that they were derived from.
    pub frontier: DotSet,
    /// The dots of the excerpts that the device has.
    pub gathered: DotSet,
    /// The version of the encrypted SQL file that it has.
    pub file: Option<VersionId>,
    /// About how large the answer may be.
    pub room_bytes: u32,
}

/// Asks for a preview.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Review {
    pub wanted: Vec<Wanted>,
    pub with_tallies: bool,
    /// Encrypted, one after another.
    pub excerpts: Bytes,
    /// An encrypted SQL file, for an edge that lacks the edition. It may be empty.
    pub file: Bytes,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Answer {
    Gathered(Gathered),
    Preview(Preview),
    /// The preview would cost too much. Another page may not.
    TooLarge,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Gathered {
    /// Encrypted, one after another.
    pub excerpts: Bytes,
    pub has_more: bool,
    /// A listed row may be left out: it has been edited since the download, or this edge is behind that.
    pub is_outdated: bool,
    /// Given if some edge may lack it, and it is too large to be relayed.
    pub file: Option<EncryptedFile>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct EncryptedFile {
    pub version: VersionId,
    pub bytes: Bytes,
}
