//! Why an edge is not current, for `status` and its metrics.

use std::fmt;

use crate::{EdgeId, LedgerId, Millis};

/// Why an edge is not current. An age is `None` if it has had no evidence at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Staleness {
    /// The totals of a sibling subtree are too old.
    Totals {
        /// The subtree's first and last ledger.
        ledgers: [LedgerId; 2],
        /// The edge that reports them.
        contact: Option<EdgeId>,
        /// Their age.
        age_ms: Option<Millis>,
    },
    /// Its last evidence that it has a linked edge's writes is too old.
    Peer {
        /// That edge.
        peer: EdgeId,
        /// The age of the evidence.
        age_ms: Option<Millis>,
    },
    /// Batches that were carried for other ledgers may not be in the totals yet.
    Carried {
        /// This edge or a mate, which has carried them.
        carrier: EdgeId,
        /// For how long their keepers have been within its reach.
        age_ms: Option<Millis>,
    },
    /// It runs late, or lacks writes that a peer has announced.
    Behind,
    /// Any other reason, in words.
    Other(&'static str),
}

impl Staleness {
    /// The event that counts the rounds which begin so.
    pub fn event(self) -> &'static str {
        match self {
            Self::Totals { .. } | Self::Carried { .. } => "rounds_with_old_totals",
            Self::Peer { .. } => "rounds_with_old_hellos",
            Self::Behind => "rounds_behind",
            Self::Other(_) => "rounds_otherwise_stale",
        }
    }
}

impl fmt::Display for Staleness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let age_ms = match *self {
            Self::Totals { ledgers: [first, last], contact, age_ms } => {
                write!(f, "the totals of ledgers {first} to {last}")?;
                contact.iter().try_for_each(|edge| write!(f, ", from edge {edge},"))?;
                age_ms
            }
            Self::Peer { peer, age_ms } => {
                write!(f, "the writes of edge {peer}").map(|()| age_ms)?
            }
            Self::Carried { carrier, age_ms } => {
                write!(f, "the batches that edge {carrier} carries").map(|()| age_ms)?
            }
            Self::Behind => return f.write_str("it runs late, or lacks writes that it knows of"),
            Self::Other(why) => return f.write_str(why),
        };
        match age_ms {
            Some(age_ms) => write!(f, " may be {age_ms} ms old"),
            None => f.write_str(" are of unknown age"),
        }
    }
}
