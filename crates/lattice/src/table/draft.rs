//! Edits, made into a delta without touching the table.
//!
//! Invariant: each edit sees the table with the draft's earlier edits merged in.
//! Cost: logarithmic for each edit.

use std::slice;

use smallvec::SmallVec;

use super::{Cell, ColumnRule, Heading, Incarnation, Merge, Record, Table};
use crate::{Actor, Dot, DotRun};

/// A delta being written against a [`Table`].
#[derive(Debug)]
pub struct Draft<'a, R: Record> {
    base: &'a Table<R>,
    delta: Table<R>,
    minted: DotRun,
}

impl<R: Record> Table<R> {
    /// Starts a delta whose dots are those of `actor` after `last_seq`. No one may have minted them.
    pub fn draft(&self, key_len: usize, actor: Actor, last_seq: u64) -> Draft<'_, R> {
        let minted = DotRun { actor, first: last_seq + 1, last: last_seq };
        Draft { base: self, delta: Self { key_len, ..Self::new() }, minted }
    }
}

impl<R: Record> Draft<'_, R> {
    /// Writes a whole row, in place of any that have its key.
    ///
    /// # Panics
    /// Unless the row is a key and then a value for each column of `heading`.
    pub fn insert(&mut self, heading: &Heading, row: R) {
        assert_eq!(row.values().len(), self.delta.key_len + heading.columns().len());
        self.kill(&self.delta.key_of(&row));
        let presence = self.mint();
        self.minted.last = heading.minted(presence).last;
        self.delta.merging(|_| {}).add_incarnation(presence, &Incarnation::new(row, heading, &[]));
    }

    /// Writes one column after the key, and says whether there was such a row.
    pub fn update(
        &mut self,
        key: &R::Key,
        column: &ColumnRule<R::Value>,
        value: &R::Value,
    ) -> bool {
        let seen = self.seen(key);
        for (presence, incarnation) in &seen {
            let (dot, shown) = (self.mint(), self.shown(*presence, incarnation, column));
            let mut merging = self.delta.merging(|_| {});
            if column.merge == Merge::Min && R::is_null(value) {
                // It loses to everything, so only its dot need travel.
                merging.add_deaths(dot.into());
                continue;
            }
            let mut cell =
                shown.successor(R::is_null(&shown.value), dot, value.clone(), column.merge);
            if incarnation.heading().place(column.id).is_none() {
                // A merge knows no default, so the contest with it is settled here.
                cell.value = match column.merge {
                    Merge::Max => cell.value.max(column.default.clone()),
                    Merge::Min if !R::is_null(column.default) => {
                        cell.value.min(column.default.clone())
                    }
                    Merge::Min | Merge::LastWriter => cell.value,
                };
                merging.add_deaths(incarnation.heading().lack(*presence, column.id));
            }
            // Even an offer that loses here travels: what beats it may yet be lost with this disk.
            merging.add_cells(*presence, slice::from_ref(&cell));
            if cell.beats(&shown) {
                merging.add_deaths(shown.stamp.dot.into());
            }
        }
        !seen.is_empty()
    }

    /// Whether some row has this key.
    pub fn contains(&self, key: &R::Key) -> bool {
        !self.seen(key).is_empty()
    }

    /// Removes the rows that have this key, if any do.
    pub fn delete(&mut self, key: &R::Key) {
        self.kill(key);
        // A dot that is born dead lets a peer's version vector show whether it has this delete.
        let dot = self.mint();
        self.delta.merging(|_| {}).add_deaths(dot.into());
    }

    /// The dots minted so far. Without any, `last` is the `last_seq` given, and below `first`.
    pub fn minted(&self) -> DotRun {
        self.minted
    }

    /// The delta.
    pub fn finish(self) -> Table<R> {
        self.delta
    }

    fn mint(&mut self) -> Dot {
        self.minted.last += 1;
        self.minted.end()
    }

    fn kill(&mut self, key: &R::Key) {
        for (presence, mut incarnation) in self.seen(key) {
            if let Some(updates) = self.delta.waiting.get(&presence) {
                incarnation.offer(presence, updates);
            }
            let mut merging = self.delta.merging(|_| {});
            incarnation.dots(presence).for_each(|run| merging.add_deaths(run));
        }
    }

    /// The incarnations of `key`. Those of the base lack the draft's updates, which wait in the delta.
    fn seen(&self, key: &R::Key) -> SmallVec<[(Dot, Incarnation<R>); 1]> {
        let survivors = self.base.get(key).filter(|&(dot, _)| !self.delta.dead.contains(dot));
        survivors.chain(self.delta.get(key)).map(|(presence, it)| (presence, it.clone())).collect()
    }

    /// The write that `column` shows in an incarnation that is [seen](Self::seen).
    fn shown(
        &self,
        presence: Dot,
        incarnation: &Incarnation<R>,
        column: &ColumnRule<R::Value>,
    ) -> Cell<R::Value> {
        let stamp = incarnation.stamp(presence, column.id);
        let stored = incarnation.value(self.delta.key_len, column.id);
        let shown = Cell { stamp, value: stored.unwrap_or(column.default).clone() };
        let updates = self.delta.waiting.get(&presence).map_or(&[][..], Vec::as_slice);
        match updates.binary_search_by_key(&column.id, Cell::column).map(|at| &updates[at]) {
            Ok(update) if stored.is_none() || update.beats(&shown) => update.clone(),
            _ => shown,
        }
    }
}
