//! Checks of the state in which the edges end.

use serde::{Deserialize, Serialize};

use super::{Floor, List, Model, Wrong};
use crate::workload::Campaign;

/// The base variables as an edge shows them, each indexed by id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tables {
    /// Each campaign's row, if it exists.
    pub campaigns: Vec<Option<Campaign>>,
    /// Each contract's `active`, if it exists.
    pub contracts: Vec<Option<bool>>,
    /// Each campaign's counter.
    pub counts: Vec<u64>,
}

/// How far the counters are from the impressions recorded. Errors of two campaigns never cancel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Miscount {
    /// Impressions that were called safe, and are not counted.
    pub lost: u64,
    /// Impressions counted beyond all that were sent.
    pub doubled: u64,
}

impl Tables {
    /// The campaigns that exist, have an active contract, and count below their cap.
    pub fn list(&self) -> List {
        let is_active =
            |row: &Campaign| self.contracts.get(row.contract as usize) == Some(&Some(true));
        let shown = |(row, &count): (&Option<Campaign>, &u64)| {
            row.filter(|row| is_active(row) && count < row.cap).map(|row| row.payload)
        };
        self.campaigns.iter().zip(&self.counts).map(shown).collect()
    }
}

impl Model {
    /// Checks that the edits explain every row, and every missing row.
    pub fn check_tables(&self, tables: &Tables, floor: &Floor) -> Result<(), Wrong> {
        let (edits, window) = (self.edits.read(), floor.window());
        for (id, &row) in (0..).zip(&tables.campaigns) {
            let explained = match row {
                Some(row) => edits.rows(id, window).any(|permitted| permitted == row),
                None => edits.may_be_absent(id, window),
            };
            if !explained {
                return Err(Wrong(format!("campaign {id} is {row:?}{}", edits.story(id, window))));
            }
        }
        for (id, &active) in (0..).zip(&tables.contracts) {
            if !active.is_some_and(|active| edits.may_be(id, active, window)) {
                return Err(Wrong(format!("contract {id} has active = {active:?}")));
            }
        }
        Ok(())
    }

    /// Compares every counter, a removed campaign's too. Exact if every sync has finished.
    pub fn miscount(&self, counts: &[u64]) -> Miscount {
        let mut miscount = Miscount::default();
        let held_up = self.held_up.lock();
        for (id, &count) in (0..).zip(counts) {
            let late: u64 = held_up.values().map(|counts| counts[id as usize]).sum();
            miscount.lost += (self.confirmed.get(id) + late).saturating_sub(count);
            miscount.doubled += count.saturating_sub(self.sent(id));
        }
        miscount
    }
}
