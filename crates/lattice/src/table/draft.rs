//! Edits, made into a delta without touching the table.
//!
//! Invariant: each edit sees the table with the draft's earlier edits merged in.
//! Cost: logarithmic for each edit.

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
            let (stamp, heading) = (incarnation.stamp(*presence, column.id), incarnation.heading());
            let shown = incarnation.value(self.delta.key_len, column.id).unwrap_or(column.default);
            let shown = Cell { stamp, value: shown.clone() };
            let mut cell = shown.successor(self.mint(), value.clone(), column.merge);
            let mut merging = self.delta.merging(|_| {});
            if heading.place(column.id).is_none() {
                // A merge knows no default, so the contest with it is settled here.
                cell.value = match column.merge {
                    Merge::LastWriter => cell.value,
                    Merge::Max => cell.value.max(column.default.clone()),
                    Merge::Min => cell.value.min(column.default.clone()),
                };
                merging.add_deaths(heading.lack(*presence, column.id));
            }
            // Even an offer that loses here travels: what beats it may yet be lost with this disk.
            merging.add_cell(*presence, &cell);
            if cell.beats(&shown) {
                merging.add_deaths(shown.stamp.dot.into());
            }
        }
        !seen.is_empty()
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
        for (presence, incarnation) in self.seen(key) {
            let mut merging = self.delta.merging(|_| {});
            incarnation.dots(presence).for_each(|run| merging.add_deaths(run));
        }
    }

    fn seen(&self, key: &R::Key) -> Vec<(Dot, Incarnation<R>)> {
        let survivors = self.base.get(key).filter(|&(dot, _)| !self.delta.dead.contains(dot));
        let updated = |(presence, incarnation): (Dot, &Incarnation<R>)| {
            let mut incarnation = incarnation.clone();
            for cell in self.delta.waiting.get(&presence).into_iter().flatten() {
                incarnation.offer(presence, cell);
            }
            (presence, incarnation)
        };
        survivors.chain(self.delta.get(key)).map(updated).collect()
    }
}
