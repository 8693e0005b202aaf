//! When a sync stops asking, because only the end of a partition could make it current.

use std::{collections::BTreeSet, time::Duration};

use driftwood_protocol::device::Outcome;

use crate::Error;

/// Within this time a current edge gets all that its side has.
const SPREAD: Duration = Duration::from_secs(5);

/// The attempts of one sync, since the last that left some hope.
#[derive(Default)]
pub(super) struct Partition {
    /// The edges that were silent, or [parted](Outcome::parted) from what the device needs.
    hopeless: BTreeSet<String>,
    /// When the first edge was found parted.
    since: Option<Duration>,
    /// An edge was found so again, when what it lacked would have reached it.
    is_lasting: bool,
}

impl Partition {
    pub fn note<D>(&mut self, edge: &str, attempt: &Result<Outcome, Error<D>>, now: Duration) {
        match attempt {
            Ok(Outcome { settled: true, waiting: 0, parted: true, .. }) => {
                self.is_lasting = *self.since.get_or_insert(now) + SPREAD <= now;
            }
            Err(Error::Unavailable { retry_after: None, .. }) => {}
            _ => return *self = Self::default(),
        }
        self.hopeless.insert(edge.into());
    }

    /// Whether the writes are safe, and none of the `edges` can make the views current.
    pub fn is_hopeless<'a>(&self, mut edges: impl Iterator<Item = &'a str>) -> bool {
        self.is_lasting && edges.all(|edge| self.hopeless.contains(edge))
    }
}
