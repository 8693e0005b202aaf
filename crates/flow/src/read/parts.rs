//! The view of a compound, read straight from its parts.
//!
//! A maintained view hears of every rise of its tallies, which a busy counter cannot afford. So a
//! replica maintains this one only once it is watched.
//!
//! Invariant: the rows are those of the view's plan. Cost: logarithmic for each row that is read.
//! To count them takes a pass over the keys, if a part has gained one since the last count.

use std::{collections::BTreeMap, sync::Mutex};

use crate::{
    Calendar, Compound, Key, Part, RelationId, Row, Value,
    inputs::tallies::{Tallies, Tally},
};

/// The rows of a compound that [can be read so](Compound::is_read_from_parts).
#[derive(Clone, Copy)]
pub(crate) struct Parts<'a> {
    pub compound: &'a Compound,
    pub tallies: &'a Tallies,
    pub counts: &'a Counts,
}

/// The last count of each compound's rows.
#[derive(Default)]
pub(crate) struct Counts(Mutex<BTreeMap<Option<RelationId>, (Extent, u64)>>);

/// A part loses keys only when a day closes, so equal extents have equal keys.
#[derive(PartialEq)]
struct Extent {
    calendar: Calendar,
    part_lens: Vec<(RelationId, u64)>,
}

impl Compound {
    /// Whether each of its rows is what its parts read under a key that one of them has.
    pub(crate) fn is_read_from_parts(&self) -> bool {
        self.row.key_len > 0 && self.parts[0].kind.is_level()
    }
}

impl<'a> Parts<'a> {
    pub fn len(self) -> u64 {
        let parts = &self.compound.parts;
        let part_lens = parts.iter().map(|part| (part.tally, self.tally(part).len())).collect();
        let extent = Extent { calendar: self.tallies.calendar(), part_lens };
        let mut counts = self.counts.0.lock().expect("counting does not panic");
        if let Some((_, len)) = counts.get(&self.compound.view).filter(|it| it.0 == extent) {
            return *len;
        }
        let len = self.keys_from(&[]).count() as u64;
        counts.insert(self.compound.view, (extent, len));
        len
    }

    /// The rows, in order, from the key with which `start` begins.
    pub fn rows_from(self, start: &[Value]) -> impl Iterator<Item = Row> + use<'a> {
        self.keys_from(start).map(move |key| {
            let value = |part: &Part| part.kind.read(self.tallies.value(part.tally, key));
            Row::concat(key, &Vec::from_iter(self.compound.parts.iter().map(value)))
        })
    }

    /// Merges the parts' keys, which each part has in order.
    fn keys_from(self, start: &[Value]) -> impl Iterator<Item = &'a Key> + use<'a> {
        let keys = |part| self.tally(part).keys_from(start).peekable();
        let mut sides = Vec::from_iter(self.compound.parts.iter().map(keys));
        std::iter::from_fn(move || {
            let least = sides.iter_mut().filter_map(|side| side.peek().copied()).min()?;
            sides.iter_mut().for_each(|side| _ = side.next_if_eq(&least));
            Some(least)
        })
    }

    fn tally(self, part: &Part) -> &'a Tally {
        self.tallies.get(part.tally).expect("a part is a tally")
    }
}
