//! The large values that a device has, by name.
//!
//! Invariant: each of them is in the applied pieces on the disk, and [`spares`] are only there.
//! Cost: one hash probe to find or add a name, and all
//! of them to drop any number.

use driftwood_flow::{DenseMap, Type, Value};
use driftwood_lattice::{Dot, DotProbe, DotSet, Lattice};
use foldhash::HashSet;

use super::archive::Archive;
use crate::{
    Storage,
    download::{DownloadError, Item, format::string, spares},
};

/// Unused values leave memory once one value in so many is new.
const SWEEP_SHARE: usize = 16;

#[derive(Default)]
pub(super) struct Names {
    values: DenseMap<Dot, Value>,
    added_since_sweep: usize,
    /// The names of the spare bytes, and of the spare text. Some may be in `values` too, if they have come back.
    spares: [DotSet; 2],
    /// About the size of the others, as of the last sweep or snapshot.
    spare_bytes: usize,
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

    /// Drops the values and the spares whose names are `dead`.
    pub fn drop_dead(&mut self, dead: &DotProbe) {
        self.values.retain(|(name, _)| !dead.contains(*name));
        self.drop_spares(|_, name| dead.contains(name));
    }

    /// Makes spares of the values that no row uses, but for those `wanted`.
    pub fn sweep(&mut self, wanted: &[Dot]) {
        self.added_since_sweep = 0;
        let mut is_used = self.flags(wanted.iter().copied());
        for (is_used, (_, value)) in is_used.iter_mut().zip(self.values.entries()) {
            *is_used |= value.is_shared();
        }
        self.keep_only(&is_used, (0..is_used.len()).filter(|&place| !is_used[place]));
    }

    /// Follows a snapshot, which has the values that are used, and the spares at these `places`.
    pub fn follow_snapshot(&mut self, is_used: &[bool], places: Vec<usize>) {
        (self.spares, self.spare_bytes) = Default::default();
        self.keep_only(is_used, places.into_iter());
    }

    /// Drops all unused values from memory, and remembers those at `places` as spares.
    fn keep_only(&mut self, is_used: &[bool], places: impl Iterator<Item = usize>) {
        self.drop_spares(|names, name| names.get(name).is_some());
        let mut names = [Vec::new(), Vec::new()];
        for (name, value) in places.map(|place| &self.values.entries()[place]) {
            names[usize::from(value.as_text().is_some())].push(*name);
            self.spare_bytes += string(value).map_or(0, <[u8]>::len);
        }
        for (spares, mut names) in self.spares.iter_mut().zip(names) {
            names.sort_unstable();
            spares.merge(&names.into_iter().collect());
        }
        self.retain(|place, _, _| is_used[place]);
    }

    /// Sizes are not kept, so each spare that goes is taken to have the mean.
    fn drop_spares(&mut self, goes: impl Fn(&Self, Dot) -> bool) {
        let gone = DotSet::from_iter(self.spare_names().filter(|&name| goes(self, name)));
        if !gone.is_empty() {
            let count: u64 = self.spares.iter().map(DotSet::len).sum();
            self.spare_bytes -= (self.spare_bytes as u64 * gone.len() / count) as usize;
            self.spares = self.spares.each_ref().map(|spares| spares.difference(&gone));
        }
    }

    pub fn spare_bytes(&self) -> usize {
        self.spare_bytes
    }

    /// The type of the spare with this name, if there is one.
    pub fn spare_type(&self, name: Dot) -> Option<Type> {
        let mut sets = self.spares.iter().zip([Type::Bytes, Type::Text]);
        sets.find_map(|(spares, ty)| spares.contains(name).then_some(ty))
    }

    pub fn spare_names(&self) -> impl Iterator<Item = Dot> {
        self.spares.iter().flat_map(DotSet::iter)
    }

    /// Reads those of the `wanted` values that are only on the disk. If any is, that takes a pass over the archive.
    pub fn load(
        &mut self,
        disk: &mut dyn Storage,
        archive: &Archive,
        wanted: &[Dot],
    ) -> Result<(), DownloadError> {
        let mut wanted =
            HashSet::from_iter(wanted.iter().filter(|&&name| self.get(name).is_none()));
        if wanted.is_empty() {
            return Ok(());
        }
        archive.read(disk, archive.applied(), |piece| {
            piece.visit(|item| {
                if let Item::Value { name, value } = item
                    && wanted.remove(&name)
                {
                    self.add(name, value.to_value().unwrap_or_default());
                }
            })
        })
    }

    /// The places of the unused values that there is room for. Older spares were loaded last, and so give way.
    pub fn choose_spares(&self, is_used: &[bool], arriving_bytes: usize) -> Vec<usize> {
        let bytes = |place: usize| string(&self.values.entries()[place].1).map_or(0, <[u8]>::len);
        let used = (0..self.len()).filter(|&place| is_used[place]);
        let used_bytes = arriving_bytes + used.map(bytes).sum::<usize>();
        let (mut chosen, mut spare_bytes) = (Vec::new(), 0);
        for place in (0..self.len()).filter(|&place| !is_used[place]) {
            if spare_bytes + bytes(place) <= spares::room_bytes(used_bytes) {
                spare_bytes += bytes(place);
                chosen.push(place);
            }
        }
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
    fn retain(&mut self, mut keep: impl FnMut(usize, Dot, &Value) -> bool) {
        let mut places = 0..;
        self.values.retain(|(name, value)| places.next().is_some_and(|at| keep(at, *name, value)));
    }
}
