//! A device's safe updates that no finished download has reflected.
//!
//! A current list reflects the device's own updates. An edge shows an upload at once, but an update
//! that is safe is not sent again, and gossip takes seconds to bring it. So a device whose download
//! was cut short tells the next edge which cells to look up.

use serde::{Deserialize, Serialize};

use crate::{LedgerId, Update, cell::CellList, updates::summed, wire};

/// The unreflected updates of one ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unreflected {
    /// Where they are counted.
    pub ledger: LedgerId,
    /// The writers whose updates some keeper may still lack.
    pub unfolded: Vec<SafePrefix>,
    /// `None` stands for any cell of the ledger, by any amount.
    pub(crate) sums: Option<Sums>,
}

/// The end of a writer's safe updates, which is not yet folded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SafePrefix {
    /// As in an [`Upload`](crate::Upload).
    #[serde(with = "postcard::fixint::le")]
    pub nonce: u64,
    /// How many of them are folded. A keeper may lack some of those for good.
    pub after: u64,
    /// The place of the last.
    pub last: u64,
}

/// The most by which some updates raise each of their cells.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sums {
    pub cells: CellList,
    pub amounts: Vec<u64>,
}

impl Unreflected {
    /// Enough for about 8,000 integer keys. More would not get through a link that keeps dropping.
    const SUMS_BYTES_MAX: usize = 16 << 10;

    /// With no updates.
    pub fn new(ledger: LedgerId) -> Self {
        Self { ledger, unfolded: Vec::new(), sums: Some(Sums::default()) }
    }

    /// Whether it has no updates.
    pub fn is_empty(&self) -> bool {
        self.sums.as_ref().is_some_and(|sums| sums.amounts.is_empty())
    }

    /// Adds `updates`. If they have too many cells to name, it stands for all of the ledger's.
    pub fn extend(&mut self, updates: impl IntoIterator<Item = Update>) {
        let Some(sums) = &self.sums else { return };
        let sums = Sums::of(sums.iter().chain(updates));
        self.sums = Some(sums).filter(|sums| wire::size(sums) <= Self::SUMS_BYTES_MAX);
    }
}

impl Sums {
    /// A sum is also an upper bound for a maximum, so the kind of tally does not matter.
    fn of(updates: impl Iterator<Item = Update>) -> Self {
        let (sums, mut cells) = (summed(updates), CellList::default());
        sums.iter().for_each(|it| cells.push(&it.cell));
        Self { cells, amounts: sums.iter().map(|it| it.amount).collect() }
    }

    pub fn iter(&self) -> impl Iterator<Item = Update> {
        self.cells.iter().zip(&self.amounts).map(|(cell, &amount)| Update { cell, amount })
    }
}
