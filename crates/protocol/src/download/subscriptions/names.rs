//! The large values that a device has, by name.
//!
//! Invariant: each of them is on the disk too. Cost: one hash probe to find or add a name, and all
//! of them to drop any number.

use driftwood_flow::{DenseMap, Value};
use driftwood_lattice::Dot;

/// Unused values are dropped once one in so many is new.
const SWEEP_SHARE: usize = 16;

#[derive(Default)]
pub(super) struct Names {
    values: DenseMap<Dot, Value>,
    added_since_sweep: usize,
}

impl Names {
    pub fn len(&self) -> usize {
        self.values.entries().len()
    }

    pub fn get(&self, name: Dot) -> Option<&Value> {
        self.values.get(&name)
    }

    /// Where `name` stands among all the names, which are in the order of their coming.
    pub fn place(&self, name: Dot) -> Option<usize> {
        self.values.place(&name)
    }

    /// Adds a value whose name is new.
    pub fn add(&mut self, name: Dot, value: Value) {
        self.values.insert_new(name, value);
    }

    /// Drops the values from the place `first` on that no row uses.
    pub fn drop_unused_from(&mut self, first: usize) {
        self.retain(|place, _, value| place < first || value.is_shared());
    }

    /// Drops the values whose names are dead, and makes room for `arriving` more. It may drop any
    /// that no row uses, but for those `wanted`. An edge sends a value again if a row comes to need it.
    pub fn sweep(&mut self, is_dead: impl Fn(Dot) -> bool, arriving: usize, wanted: &[Dot]) {
        self.added_since_sweep += arriving;
        let is_due = self.added_since_sweep > self.len() / SWEEP_SHARE;
        if is_due {
            self.added_since_sweep = 0;
        }
        let is_wanted = self.flags(wanted.iter().copied());
        self.retain(|place, name, value| {
            !is_dead(name) && (!is_due || is_wanted[place] || value.is_shared())
        });
    }

    /// For each place, whether its name is among `names`.
    pub fn flags(&self, names: impl Iterator<Item = Dot>) -> Vec<bool> {
        let mut flags = vec![false; self.len()];
        names.filter_map(|name| self.place(name)).for_each(|place| flags[place] = true);
        flags
    }

    /// Asks of each place, with its name and value, whether to keep it.
    pub fn retain(&mut self, mut keep: impl FnMut(usize, Dot, &Value) -> bool) {
        let mut places = 0..;
        self.values.retain(|(name, value)| places.next().is_some_and(|at| keep(at, *name, value)));
    }
}
