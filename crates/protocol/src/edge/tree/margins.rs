//! Whether a bound of the [overlay](super::overlay) may hide adds.
//!
//! A bound's *margin* is how far it stands above what its scope would show without it. If that shrinks, and
//! some is left, counts have come that the bound may include, or hide. The edge is then not current.
//!
//! Cost: a small record for each cell with a margin, which is written at most once a round.

use std::collections::BTreeMap;

use driftwood_flow::Combine;
use serde::{Deserialize, Serialize};

use super::{Cells, Scope, Slot, Tree};
use crate::{
    Cell, Millis, OpenError, Storage,
    edge::tuning::{AGE_MAX_MS, ROUND_MS},
    storage::Space,
    stored,
};

/// As of the last round.
#[derive(Default)]
pub(super) struct Margins {
    by_slot: BTreeMap<Slot, Vec<Margin>>,
    current_until: Option<Millis>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Margin {
    scope: Scope,
    amount: u64,
    has_shrunk: bool,
    /// If it has: when what it may hide is too old for a current edge to lack. After a start, that is at once.
    #[serde(skip)]
    current_until: Millis,
}

fn key(cell: &[u8]) -> Vec<u8> {
    Space::Edge.key(&[b"margins", cell])
}

impl Margins {
    /// Drops the records of cells that are not `overlaid`, as an earlier release may have left them.
    pub fn open(
        cells: &Cells,
        overlaid: impl Fn(Slot) -> bool,
        disk: &mut dyn Storage,
    ) -> Result<Self, OpenError> {
        let mut records = Vec::new();
        disk.scan(&key(&[]), &mut |key, it| records.push((key.to_vec(), stored::decode(it))));
        let mut by_slot = BTreeMap::new();
        for (key, record) in records {
            let (cell, margins): (Cell, _) = record.map_err(|_| OpenError::Damaged("overlay"))?;
            match cells.find(&cell).filter(|&slot| overlaid(slot)) {
                Some(slot) => _ = by_slot.insert(slot, margins),
                None => disk.delete(&key),
            }
        }
        Ok(Self::new(by_slot))
    }

    fn new(by_slot: BTreeMap<Slot, Vec<Margin>>) -> Self {
        let shrunk = by_slot.values().flatten().filter(|it| it.has_shrunk);
        Self { current_until: shrunk.map(|it| it.current_until).min(), by_slot }
    }

    pub fn forget_closed(&mut self, cells: &Cells, disk: &mut dyn Storage) {
        for (slot, _) in self.by_slot.extract_if(.., |&slot, _| cells.is_closed(cells.cell(slot))) {
            disk.delete(&key(&stored::encode(cells.cell(slot))));
        }
    }
}

impl Tree {
    /// Whether some bound may hide an add that a current edge must show.
    pub fn may_hide_old_adds(&self, now: Millis) -> bool {
        self.margins.current_until.is_some_and(|it| it <= now)
    }

    /// Call it once a round.
    pub fn measure_margins(&mut self, now: Millis, disk: &mut dyn Storage) {
        let (mut before, mut by_slot) =
            (std::mem::take(&mut self.margins).by_slot, BTreeMap::new());
        for (slot, _) in self.shown_beyond().filter(|it| self.cells.combine(it.0) == Combine::Sum) {
            let (old, mut margins) = (before.remove(&slot).unwrap_or_default(), Vec::new());
            self.weigh_bounds(Scope::All, slot, |scope, amount| {
                let old = old.iter().find(|it| it.scope == scope);
                let has_shrunk = old.is_some_and(|it| it.has_shrunk || amount < it.amount);
                let current_until = match old {
                    Some(old) if has_shrunk && !old.has_shrunk => now + AGE_MAX_MS - ROUND_MS,
                    _ => old.map_or(0, |it| it.current_until),
                };
                margins.push(Margin { scope, amount, has_shrunk, current_until });
            });
            if margins != old {
                let cell = self.cells.cell(slot);
                disk.put(&key(&stored::encode(cell)), &stored::encode(&(cell, &margins)));
            }
            by_slot.insert(slot, margins);
        }
        for slot in before.into_keys() {
            disk.delete(&key(&stored::encode(self.cells.cell(slot))));
        }
        self.margins = Margins::new(by_slot);
    }
}
