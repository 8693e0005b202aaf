//! A number for each cell, so that every vector of totals is a plain array.

use std::{collections::HashMap, sync::Arc};

use driftwood_flow::{App, ByRelation, Combine, TallyKind, Value};
use foldhash::{SharedSeed, fast::SeedableRandomState};
use serde::{Deserialize, Serialize};

use super::Vector;
use crate::{
    Cell,
    cell::{CellList, Group, Keys},
};

/// A cell's place in this run's vectors. It means nothing on disk or to another edge.
pub(in crate::edge) type Slot = u32;

/// Integer keys below this are found without hashing, at a cost of up to 4 MB a lane.
const SMALL_KEYS: i64 = 1 << 20;

pub(in crate::edge) struct Cells {
    app: Arc<App>,
    /// For each lane of each tally, the slot plus one of each small integer key. A batch names its
    /// cells in order, so these reads run through a little memory, where hashing would jump about.
    small_slots: ByRelation<[Vector<Slot>; 2]>,
    other_slots: HashMap<Cell, Slot, SeedableRandomState>,
    cells: Vec<Cell>,
    fingerprints: Vec<u64>,
    combines: Vec<Combine>,
    /// Slots in the order of their cells. Those added since the last use are missing.
    order: Vec<Slot>,
}

/// Some cells with a number for each, as they travel and are stored.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(in crate::edge) struct Entries {
    pub cells: CellList,
    pub values: Vec<u64>,
}

impl Cells {
    /// Devices choose keys, so `seed` must be one that they cannot guess.
    pub fn new(app: Arc<App>, seed: u64) -> Self {
        let hasher = SeedableRandomState::with_seed(seed, SharedSeed::global_fixed());
        Self {
            small_slots: ByRelation::default(),
            other_slots: HashMap::with_hasher(hasher),
            cells: Vec::new(),
            fingerprints: Vec::new(),
            combines: Vec::new(),
            order: Vec::new(),
            app,
        }
    }

    /// Takes the cells of `app` from now on, which has every tally that was known before.
    pub fn widen(&mut self, app: Arc<App>) {
        self.app = app;
    }

    #[inline]
    pub fn cell(&self, slot: Slot) -> &Cell {
        &self.cells[slot as usize]
    }

    #[inline]
    pub fn fingerprint(&self, slot: Slot) -> u64 {
        self.fingerprints[slot as usize]
    }

    #[inline]
    pub fn combine(&self, slot: Slot) -> Combine {
        self.combines[slot as usize]
    }

    pub fn find(&self, cell: &Cell) -> Option<Slot> {
        match *cell.key {
            [Value::Int(key @ 0..SMALL_KEYS)] => self.small_slots.get(cell.tally)?
                [cell.lane as usize]
                .get(key as Slot)
                .checked_sub(1),
            _ => self.other_slots.get(cell).copied(),
        }
    }

    /// The slot of each cell, a new one if need be; `None` if the application lacks any of them.
    pub fn slots(&mut self, list: &CellList) -> Option<Vec<Slot>> {
        let mut slots = Vec::with_capacity(list.len());
        for group @ &Group { tally, lane: which, ref keys } in list.groups() {
            let combine = group.kind(&self.app)?.combine();
            let Keys::Ints(keys) = keys else {
                slots.extend(group.cells().map(|cell| self.slot(cell, combine)));
                continue;
            };
            slots.extend(keys.iter().map(|&key| {
                let small = (0..SMALL_KEYS)
                    .contains(&key)
                    .then(|| Some(self.small_slots.get(tally)?[which as usize].get(key as Slot)));
                match small.flatten() {
                    Some(slot @ 1..) => slot - 1,
                    _ => self.slot(Cell { tally, lane: which, key: key.into() }, combine),
                }
            }));
        }
        Some(slots)
    }

    #[inline(never)]
    fn slot(&mut self, cell: Cell, combine: Combine) -> Slot {
        self.find(&cell).unwrap_or_else(|| {
            let slot = self.cells.len() as Slot;
            match *cell.key {
                [Value::Int(key @ 0..SMALL_KEYS)] => {
                    let lanes = self.small_slots.get_or_insert_with(cell.tally, Default::default);
                    *lanes[cell.lane as usize].entry(key as Slot) = slot + 1;
                }
                _ => _ = self.other_slots.insert(cell.clone(), slot),
            }
            self.fingerprints.push(cell.fingerprint());
            self.combines.push(combine);
            self.cells.push(cell);
            slot
        })
    }

    /// The numbers that `value` gives for a slot and its cell's fingerprint, zeros left out, in the
    /// order of their cells.
    pub fn entries(&mut self, value: impl Fn(Slot, &u64) -> u64) -> Entries {
        if self.order.len() < self.cells.len() {
            self.order.extend(self.order.len() as Slot..self.cells.len() as Slot);
            self.order.sort_by_key(|&slot| &self.cells[slot as usize]);
        }
        let mut entries = Entries::default();
        for &slot in &self.order {
            if let value @ 1.. = value(slot, &self.fingerprints[slot as usize]) {
                entries.cells.push(self.cell(slot));
                entries.values.push(value);
            }
        }
        entries
    }

    /// The slot and number of each entry; none, if they do not suit the application. Totals only
    /// rise, so one that no updates could come to is left out, and never merged or passed on.
    pub fn resolve<'a>(
        &mut self,
        entries: &'a Entries,
    ) -> impl Iterator<Item = (Slot, u64)> + use<'a> {
        let mut slots = self.slots(&entries.cells).unwrap_or_default().into_iter();
        let mut values = entries.values.iter().copied();
        let mut resolved = Vec::with_capacity(slots.len());
        for group in entries.cells.groups() {
            let kind = self.app.get(group.tally).and_then(|tally| tally.tally_kind());
            let most = kind.map_or(0, TallyKind::total_max);
            let of_group = slots.by_ref().zip(values.by_ref()).take(group.len());
            resolved.extend(of_group.filter(|&(_, total)| total <= most));
        }
        resolved.into_iter()
    }
}

impl Entries {
    pub fn is_empty(&self) -> bool {
        self.values.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use driftwood_lattice::Lane;

    use super::*;

    #[test]
    fn a_total_that_no_updates_could_come_to_is_not_merged() {
        let sql = "CREATE TABLE c (k INT PRIMARY KEY, n COUNTER); CREATE GROW ONLY SET s (k INT);";
        let app = Arc::new(App::from_sql(sql).unwrap());
        let cell = |name| Cell { tally: app.find(name).unwrap(), lane: Lane::Up, key: 7.into() };
        let (count, member, most) = (cell("c"), cell("s"), i64::MAX as u64);
        let mut heard = Entries { values: vec![most + 1, most, 2, 1], ..Entries::default() };
        [&count, &count, &member, &member].into_iter().for_each(|cell| heard.cells.push(cell));
        let resolved = Vec::from_iter(Cells::new(app.clone(), 0).resolve(&heard));
        assert_eq!(resolved, [(0, most), (1, 1)]);
    }
}
