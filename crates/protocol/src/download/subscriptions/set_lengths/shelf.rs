//! Where the lengths of one set lie on the disk, so that a commit is about as large as its news.
//!
//! Keys fall into 256 buckets, so a few hundred touch nearly all. A bucket therefore has a record in each of several
//! *layers*, and the records of one layer are neighbours on the disk. News goes to the first layer that has room.
//! A bucket that is mostly outdated lengths moves there too, which makes room in the others.
//!
//! Invariant: a key's length is the greatest in any layer.

use std::collections::BTreeMap;

use driftwood_flow::{RelationId, Value};
use driftwood_lattice::{Lattice, Level};

use super::{Form, Lengths};
use crate::{
    Storage,
    storage::{Space, require},
    stored,
};

/// A layer with so many lengths takes no more. That is about 40 KB.
const LAYER_LENGTHS: usize = 4096;

/// The lengths of one set, in one form.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Shelf {
    pub form: Form,
    pub set: RelationId,
    /// Present if the set is partitioned.
    pub day: Option<Value>,
}

impl Shelf {
    pub fn get(&self, disk: &mut dyn Storage, bucket: u8, number: u64) -> Level {
        let layers = self.stored_sizes(disk).map_or_else(|| self.find_layers(disk), |it| it.len());
        let kept = (0..layers).filter_map(|layer| self.read(disk, layer, bucket).remove(&number));
        kept.fold(Level::default(), |longest, level| longest.joined(&level))
    }

    /// Stores those lengths that are news.
    pub fn keep(&self, disk: &mut dyn Storage, buckets: BTreeMap<u8, Lengths>) {
        let mut sizes = self.stored_sizes(disk).unwrap_or_else(|| self.measure(disk));
        let open = sizes.iter().position(|&size| size < LAYER_LENGTHS).unwrap_or(sizes.len());
        sizes.resize(sizes.len().max(open + 1), 0);
        let (mut added, mut moved) = (0, 0);
        for (bucket, mut news) in buckets {
            let mut records =
                Vec::from_iter((0..sizes.len()).map(|it| self.read(disk, it, bucket)));
            let mut all = Lengths::new();
            for (&number, level) in records.iter().flatten() {
                all.entry(number).or_default().merge(level);
            }
            news.retain(|&number, level| all.entry(number).or_default().merge(level));
            if news.is_empty() {
                continue;
            }
            added += news.len();
            let count = news.len() + records.iter().map(Lengths::len).sum::<usize>();
            // All buckets come due at about the same time, so they move only as fast as news comes.
            if count > 2 * all.len() && moved < added {
                for (layer, record) in records.iter_mut().enumerate() {
                    sizes[layer] = sizes[layer].saturating_sub(std::mem::take(record).len());
                    disk.delete(&self.record_key(layer, bucket));
                }
                moved += all.len();
                news = all;
            }
            let mut record = records.swap_remove(open);
            let had = record.len();
            record.append(&mut news);
            sizes[open] += record.len() - had;
            self.form.write(disk, &self.record_key(open, bucket), record);
        }
        if added > 0 && sizes.len() > 1 {
            disk.put(&self.sizes_key(), &stored::encode(&sizes));
        }
    }

    /// How many lengths each layer has, if there are several. Damage may have taken that record, and left the layers.
    fn stored_sizes(&self, disk: &mut dyn Storage) -> Option<Vec<usize>> {
        let record = disk.get(&self.sizes_key())?;
        require(stored::decode(&record).ok(), "set", disk)
    }

    /// The same, from the layers themselves.
    fn measure(&self, disk: &mut dyn Storage) -> Vec<usize> {
        let layers = 0..self.find_layers(disk);
        let size = |layer| {
            let mut names = Vec::new();
            disk.scan(&self.layer_prefix(layer), &mut |name, _| names.push(name.to_vec()));
            names.iter().map(|name| self.form.read(disk, name).len()).sum()
        };
        layers.map(size).collect()
    }

    fn find_layers(&self, disk: &mut dyn Storage) -> usize {
        let (prefix, mut last) = (self.sizes_key(), 0);
        disk.scan(&prefix, &mut |name, _| {
            last = name[prefix.len()..].first_chunk().map_or(last, |it| u16::from_be_bytes(*it));
        });
        usize::from(last) + 1
    }

    fn read(&self, disk: &mut dyn Storage, layer: usize, bucket: u8) -> Lengths {
        self.form.read(disk, &self.record_key(layer, bucket))
    }

    fn record_key(&self, layer: usize, bucket: u8) -> Vec<u8> {
        [&self.layer_prefix(layer)[..], &[bucket]].concat()
    }

    fn layer_prefix(&self, layer: usize) -> Vec<u8> {
        let [first, later] = self.prefixes();
        if layer == 0 { first } else { [&later[..], &(layer as u16).to_be_bytes()].concat() }
    }

    fn sizes_key(&self) -> Vec<u8> {
        let [_, later] = self.prefixes();
        later
    }

    fn prefixes(&self) -> [Vec<u8>; 2] {
        let name = stored::encode(&(self.set, &self.day));
        prefixes(self.form).map(|prefix| [&prefix[..], &name].concat())
    }
}

/// Erases the shelves in this `form` whose set and day `is_erased` picks.
pub(super) fn erase_if(
    disk: &mut dyn Storage,
    form: Form,
    is_erased: impl Fn(RelationId, Option<Value>) -> bool,
) {
    for prefix in prefixes(form) {
        let mut names = Vec::new();
        disk.scan(&prefix, &mut |name, _| names.push(name.to_vec()));
        for name in names {
            let shelf = require(stored::decode_front(&name[prefix.len()..]).ok(), "set", disk);
            if shelf.is_some_and(|((set, day), _)| is_erased(set, day)) {
                disk.delete(&name);
            }
        }
    }
}

/// Of first layers, and of the later ones.
fn prefixes(form: Form) -> [Vec<u8>; 2] {
    let name: &[u8] = if form == Form::Hashed { b"lengths" } else { b"dense lengths" };
    [Space::Device.key(&[name]), Space::Device.key(&[b"more ", name])]
}
