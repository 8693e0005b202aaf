//! A few of a table's rows, as a table of their own that merges as they would.
//!
//! Cost: logarithmic in the table for each row that is taken.

use super::{Incarnation, Record, Table};
use crate::{Dot, DotSet, Lattice};

impl<R: Record> Table<R> {
    /// The live incarnations among `presences`. Each value after the key is what `value_of` makes of it,
    /// given its column and its dot.
    pub fn excerpt(
        &self,
        presences: impl IntoIterator<Item = Dot>,
        mut value_of: impl FnMut(super::ColumnId, Dot, &R::Value) -> R::Value,
    ) -> Self {
        let mut excerpt = Self { key_len: self.key_len, ..Self::new() };
        let mut merging = excerpt.merging(|_| {});
        for presence in presences {
            let Some(whole) = self.incarnation(presence) else { continue };
            let (key, rest) = whole.row.values().split_at(self.key_len);
            let cells = whole.columns().zip(rest);
            let rest = cells.map(|(id, value)| value_of(id, whole.dot_of(presence, id), value));
            let row = R::from_values(key.iter().cloned().chain(rest).collect());
            merging.add_incarnation(presence, &Incarnation { row, stamps: whole.stamps.clone() });
        }
        excerpt
    }

    /// What this table would have under the keys of `excerpt`, if it merged that.
    pub fn preview(&self, excerpt: &Self) -> Self {
        let mut preview = Self { key_len: excerpt.key_len, ..Self::new() };
        let mut merging = preview.merging(|_| {});
        for (presence, row) in excerpt.incarnations() {
            if self.dead.contains(presence) {
                merging.add_deaths(presence.into());
            }
            self.waiting.get(&presence).inspect(|cells| merging.add_cells(presence, cells));
            for (rival, incarnation) in self.get(&excerpt.key_of(&row.row)) {
                merging.add_incarnation(rival, incarnation);
            }
        }
        preview.merge(excerpt);
        preview
    }

    /// The dots that the inserts of the live rows minted, and those of the updates that they show.
    pub fn row_dots(&self) -> DotSet {
        self.incarnations().flat_map(|(presence, row)| row.dots(presence)).collect()
    }
}
