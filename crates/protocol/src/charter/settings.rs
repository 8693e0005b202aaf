//! What an operator may tune while the cluster runs.

use driftwood_lattice::Lattice;
use serde::{Deserialize, Serialize};

/// The settings, of which the later revision wins. A change needs the CA's endorsement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// 0 until something is set.
    revision: u64,
    /// 0 for never.
    replace_after_s: u32,
}

impl Settings {
    /// How long an edge may be silent, unless an operator has said otherwise.
    pub const REPLACE_AFTER_DEFAULT_S: u32 = 600;
    /// A link counts as down only after 3.2 s, so a shorter wait would mean nothing.
    pub const REPLACE_AFTER_MIN_S: u32 = 5;

    /// Whether nothing has been set.
    pub fn is_empty(&self) -> bool {
        self.revision == 0
    }

    /// The silence after which an edge's ledgers go to other edges. `None` for never.
    pub fn replace_after_s(&self) -> Option<u32> {
        match self.replace_after_s {
            _ if self.is_empty() => Some(Self::REPLACE_AFTER_DEFAULT_S),
            0 => None,
            seconds => Some(seconds.max(Self::REPLACE_AFTER_MIN_S)),
        }
    }

    /// Sets that, in a new revision.
    pub fn set_replace_after_s(&mut self, seconds: Option<u32>) {
        self.revision = self.revision.saturating_add(1);
        self.replace_after_s = seconds.map_or(0, |it| it.max(Self::REPLACE_AFTER_MIN_S));
    }
}

impl Lattice for Settings {
    fn merge(&mut self, other: &Self) -> bool {
        let is_later = other > self;
        *self = (*self).max(*other);
        is_later
    }
}
