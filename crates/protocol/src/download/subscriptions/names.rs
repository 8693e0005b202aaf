//! The large values that a device has, by name.
//!
//! Invariant: each of them is on the disk too. Cost: one hash probe to find or add a name, and all
//! of them to drop any number.

use driftwood_flow::{DenseMap, Value};
use driftwood_lattice::Dot;

use crate::download::{format::string, spares};

/// The spares are chosen again once one value in so many is new.
const SWEEP_SHARE: usize = 16;

#[derive(Default)]
pub(super) struct Names {
    values: DenseMap<Dot, Value>,
    added_since_sweep: usize,
    /// The size of the [`spares`], when they were last chosen.
    pub spare_bytes: usize,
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

    /// Counts `arriving` new values, and says whether it is time for [`Self::sweep`].
    pub fn is_sweep_due(&mut self, arriving: usize) -> bool {
        self.added_since_sweep += arriving;
        self.added_since_sweep > self.len() / SWEEP_SHARE
    }

    /// Drops the values that no row uses, but for those `wanted`, and the spares. An edge sends a value
    /// again if a row comes to need it.
    pub fn sweep(&mut self, wanted: &[Dot], arriving_bytes: usize) {
        self.added_since_sweep = 0;
        let mut is_kept = self.flags(wanted.iter().copied());
        for (is_kept, (_, value)) in is_kept.iter_mut().zip(self.values.entries()) {
            *is_kept |= value.is_shared();
        }
        self.choose_spares(&is_kept, arriving_bytes)
            .into_iter()
            .for_each(|place| is_kept[place] = true);
        self.retain(|place, _, _| is_kept[place]);
    }

    /// The places of the unused values that there is room for. Those that came last are preferred.
    pub fn choose_spares(&mut self, is_used: &[bool], arriving_bytes: usize) -> Vec<usize> {
        let bytes = |place: usize| string(&self.values.entries()[place].1).map_or(0, <[u8]>::len);
        let used = (0..self.len()).filter(|&place| is_used[place]);
        let used_bytes = arriving_bytes + used.map(bytes).sum::<usize>();
        let (mut chosen, mut spare_bytes) = (Vec::new(), 0);
        for place in (0..self.len()).rev().filter(|&place| !is_used[place]) {
            if spare_bytes + bytes(place) <= spares::room_bytes(used_bytes) {
                spare_bytes += bytes(place);
                chosen.push(place);
            }
        }
        self.spare_bytes = spare_bytes;
        chosen
    }

    /// The name at `place`.
    pub fn name(&self, place: usize) -> Dot {
        self.values.entries()[place].0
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
