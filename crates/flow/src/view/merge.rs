//! Working out what becomes of a derivation when the sides of a partition meet.
//!
//! The [labels](super::labels) of all sides say which insert of each row wins, and which update of
//! each cell. Where a derivation rests on a loser, the winner is put in its place. That can be done
//! if the carrier only tests the column, or copies it and some side has sent the winning value.
//!
//! Invariant: a row that is called [`Fate::Stands`] is one that the merged tables derive, unless a
//! side has inserted one of its keys with another [origin](crate::inputs::origin).

use std::collections::{BTreeMap, BTreeSet};

use driftwood_lattice::Dot;

use super::{
    labels::{CellLabel, InsertLabel},
    reads::{ReadColumn, Reads},
    side::Side,
};
use crate::{Derivation, Merge, RelationId, Row, Value};

/// What the merged tables make of one derivation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Fate {
    /// They derive this row from the same rows of the tables.
    Stands(Row),
    /// One of those rows fails a condition.
    Excluded,
    /// One of them is deleted. Its key may have been inserted again since.
    Deleted,
    /// They derive a row from them, but no side has sent one of its values.
    Incomplete,
    /// One of them has changed in a way that only an edge can follow, such as in a join column.
    Unknown,
}

/// What the sides' labels say together.
pub(super) struct Merger<'a> {
    reads: &'a Reads,
    sides: &'a [&'a Side],
    /// The table of each presence and origin that a label names.
    tables: BTreeMap<Dot, RelationId>,
    /// By presence, dead or alive.
    origins: BTreeMap<Dot, Dot>,
    /// By the cell's dot, dead or alive.
    cells: BTreeMap<Dot, CellLabel>,
    /// By origin, the presence of the live insert that wins.
    winning_inserts: BTreeMap<Dot, Dot>,
    /// By presence and column, the live write that wins. Where values decide, all that are live.
    winning_cells: BTreeMap<(Dot, usize), Vec<CellLabel>>,
    /// The presences that a live insert of the same key hides.
    shadowed: BTreeSet<Dot>,
    /// The values that derivations have brought, by presence, column and update.
    values: BTreeMap<(Dot, usize, Option<Dot>), Value>,
    /// By origin, each label of that row, as the dots that it rests on.
    writes: BTreeMap<Dot, Vec<[Dot; 2]>>,
}

impl<'a> Merger<'a> {
    /// `labels` are the two carriers of them, from all `sides`.
    pub fn new(
        reads: &'a Reads,
        sides: &'a [&'a Side],
        labels: [&BTreeSet<Derivation>; 2],
    ) -> Self {
        let mut merger = Self {
            reads,
            sides,
            tables: BTreeMap::new(),
            origins: BTreeMap::new(),
            cells: BTreeMap::new(),
            winning_inserts: BTreeMap::new(),
            winning_cells: BTreeMap::new(),
            shadowed: BTreeSet::new(),
            values: BTreeMap::new(),
            writes: BTreeMap::new(),
        };
        let shadows = sides.iter().flat_map(|side| side.shadows());
        let live = shadows.filter(|&&(_, winner)| !merger.is_dead(winner, winner));
        merger.shadowed = live.map(|&(loser, _)| loser).collect();
        // Inserts come first, since a cell is filed under its row's origin.
        labels[1].iter().filter_map(InsertLabel::decode).for_each(|it| merger.add_insert(it));
        labels[0].iter().filter_map(CellLabel::decode).for_each(|it| merger.add_cell(it));
        merger
    }

    fn add_insert(&mut self, InsertLabel { presence, table, origin }: InsertLabel) {
        let Some(&table) = self.reads.tables.get(table) else { return };
        self.tables.extend([(presence, table), (origin, table)]);
        self.origins.insert(presence, origin);
        self.writes.entry(origin).or_default().push([presence, presence]);
        if !self.is_dead(presence, presence) {
            let winner = self.winning_inserts.entry(origin).or_insert(presence);
            *winner = presence.max(*winner);
        }
    }

    fn add_cell(&mut self, label: CellLabel) {
        let CellLabel { presence, dot, column, .. } = label;
        let Some(&ReadColumn { table, merge, .. }) = self.reads.columns.get(column) else { return };
        self.tables.insert(presence, table);
        self.cells.insert(dot, label);
        self.writes.entry(self.origin(presence)).or_default().push([presence, dot]);
        if !self.is_dead(dot, presence) {
            let winners = self.winning_cells.entry((presence, column)).or_default();
            winners.push(label);
            if merge == Merge::LastWriter {
                winners.sort_by_key(|it| (it.version, it.dot));
                winners.drain(..winners.len() - 1);
            }
        }
    }

    /// Remembers the values that `derivation` has copied from rows that labels name.
    pub fn learn_values(&mut self, carrier: usize, derivation: &Derivation) {
        let (dots, reads) = (derivation.support.dots(), self.reads);
        for (presence, table) in Vec::from_iter(self.labelled_rows(carrier, &dots)) {
            for (number, column) in reads.columns_of(table) {
                if let Some(place) = self.copies(carrier, column).next() {
                    let update = self.update_among(&dots, presence, number);
                    self.values.insert((presence, number, update), derivation.row[place].clone());
                }
            }
        }
    }

    /// What becomes of `derivation`. The values of all that differ between sides must have been learnt.
    pub fn fate(&self, carrier: usize, derivation: &Derivation) -> Fate {
        let (dots, mut row) = (derivation.support.dots(), derivation.row.to_vec());
        let (uses, mut others) = (&self.reads.carriers[carrier], dots.clone());
        // Whether the same rows still meet in the joins, and whether all of `row` is right.
        let (mut is_joined, mut is_known) = (true, true);
        let (mut is_deleted, mut is_excluded) = (false, false);
        for (presence, table) in self.labelled_rows(carrier, &dots) {
            others.retain(|dot| !self.is_of_row(*dot, presence, table));
            let winner = self.winner(presence);
            if self.is_dead(winner, winner) || self.shadowed.contains(&winner) {
                is_deleted = true;
                continue;
            }
            for (number, column) in self.reads.columns_of(table) {
                // With no label, a cell is as it was inserted, and passes its conditions.
                let cells = self.winning_cells.get(&(winner, number)).map_or(&[][..], |it| it);
                let own = self.update_among(&dots, presence, number);
                if winner == presence && cells.iter().map(|cell| cell.dot).eq(own) {
                    continue;
                }
                let excluding = cells.iter().filter(|cell| cell.excludes).count();
                is_excluded |= excluding == cells.len().max(1);
                is_joined &= !uses.computed.contains(&(table, column.place));
                is_known &= excluding == 0;
                for place in self.copies(carrier, column) {
                    match self.winning_value(winner, number, cells) {
                        Some(value) => row[place] = value.clone(),
                        None => is_known = false,
                    }
                }
            }
        }
        // An update or an insert would have labelled its row, so any other death is a delete. But
        // in a self-join, labelled rows are among the others too.
        if others.iter().any(|&dot| self.has_lost(dot, &dots)) {
            is_deleted = true;
            is_joined &= !others.iter().any(|dot| self.tables.contains_key(dot));
        }
        match is_joined {
            true if is_deleted => Fate::Deleted,
            true if is_excluded => Fate::Excluded,
            true if is_known => Fate::Stands(Row::new(row)),
            true => Fate::Incomplete,
            false => Fate::Unknown,
        }
    }

    /// Whether `side` has written a row under `derivation`, unknown to the sides that derive it.
    pub fn is_touched(&self, derivation: &Derivation, side: &Side) -> bool {
        let dots = derivation.support.dots();
        let derivers = Vec::from_iter(self.sides.iter().filter(|it| it.has(&dots)));
        let is_news =
            |write: &[Dot; 2]| side.has(write) && !derivers.iter().any(|it| it.has_seen(write[1]));
        dots.iter().any(|&dot| {
            let origin = self.origin(dot);
            let writes = self.writes.get(&origin).map_or(&[][..], |it| it);
            // A side that knows the origin dead, and has no later insert, has deleted the row.
            let is_deleted = origin != dot
                && side.has_killed(origin, origin)
                && !writes.iter().any(|write| side.has(write));
            side.has_killed(dot, self.presence_among(dot, &dots))
                || side.is_shadowed(dot)
                || is_deleted
                || writes.iter().any(is_news)
        })
    }

    /// Whether `derivation` rests on a row whose first insert `side` has not seen.
    pub fn is_new_to(&self, derivation: &Derivation, side: &Side) -> bool {
        let dots = derivation.support.dots();
        let mut presences = dots.iter().filter(|&&dot| self.presence_among(dot, &dots) == dot);
        presences.any(|&presence| !side.has_seen(self.origin(presence)))
    }

    /// Whether `derivation` rests on a write that `side` has not seen, and that may have changed
    /// which rows it joins.
    pub fn is_moved_for(&self, carrier: usize, derivation: &Derivation, side: &Side) -> bool {
        let is_computed = |label: &CellLabel| {
            let ReadColumn { table, place, .. } = self.reads.columns[label.column];
            self.reads.carriers[carrier].computed.contains(&(table, place))
        };
        derivation.support.iter().filter(|&dot| !side.has_seen(dot)).any(|dot| {
            self.cells.get(&dot).is_some_and(is_computed) || side.has_seen(self.origin(dot))
        })
    }

    /// For a row of a held table, the presence of the insert that it is merged into.
    pub fn winning_presence(&self, derivation: &Derivation) -> Option<Dot> {
        let dots = derivation.support.dots();
        let unlabelled = dots.iter().copied().filter(|dot| !self.cells.contains_key(dot));
        let is_default = |dot: Dot, of: Dot| {
            self.reads.columns.iter().any(|column| column.id.lacking(of.actor) == dot.actor)
        };
        // An insert mints its presence first.
        let presence =
            unlabelled.clone().find(|&dot| !unlabelled.clone().any(|of| is_default(dot, of)));
        presence.map(|presence| self.winner(presence))
    }

    /// The presences among `dots` that labels name, with their tables. Those of a self-join are left
    /// out, as there is no telling which dot is of which row.
    fn labelled_rows(
        &self,
        carrier: usize,
        dots: &[Dot],
    ) -> impl Iterator<Item = (Dot, RelationId)> {
        let scans = &self.reads.carriers[carrier].scans;
        let named = dots.iter().filter_map(|dot| Some((*dot, *self.tables.get(dot)?)));
        named.filter(|(_, table)| scans.get(table) == Some(&1))
    }

    /// An actor writes only one table, so within one derivation it tells the row.
    fn is_of_row(&self, dot: Dot, presence: Dot, table: RelationId) -> bool {
        let mut columns = self.reads.columns_of(table);
        dot.actor == presence.actor
            || self.cells.get(&dot).is_some_and(|label| label.presence == presence)
            || columns.any(|(_, column)| column.id.lacking(presence.actor) == dot.actor)
    }

    /// The presence of the row that `dot` is of, if `dots` have one row of its table.
    fn presence_among(&self, dot: Dot, dots: &[Dot]) -> Dot {
        let mut inserted = dots.iter().copied().filter(|it| !self.cells.contains_key(it));
        let first = || inserted.find(|it| it.actor == dot.actor).unwrap_or(dot);
        self.cells.get(&dot).map_or_else(first, |label| label.presence)
    }

    fn update_among(&self, dots: &[Dot], presence: Dot, column: usize) -> Option<Dot> {
        let mut labels = dots.iter().filter_map(|dot| self.cells.get(dot));
        labels.find(|it| (it.presence, it.column) == (presence, column)).map(|it| it.dot)
    }

    /// The places in the carrier's rows that `column` is copied to.
    fn copies(&self, carrier: usize, column: &ReadColumn) -> impl Iterator<Item = usize> + use<'a> {
        let (source, copies) = ((column.table, column.place), &self.reads.carriers[carrier].copies);
        (0..copies.len()).filter(move |&place| copies[place] == Some(source))
    }

    fn winning_value(&self, presence: Dot, column: usize, cells: &[CellLabel]) -> Option<&Value> {
        let value = |update| self.values.get(&(presence, column, update));
        let values = Option::<Vec<_>>::from_iter(cells.iter().map(|cell| value(Some(cell.dot))))?;
        match self.reads.columns[column].merge {
            _ if cells.is_empty() => value(None),
            Merge::Min => values.into_iter().min(),
            Merge::Max | Merge::LastWriter => values.into_iter().max(),
        }
    }

    /// Whether `dot` is dead, or may lose to a concurrent write.
    fn has_lost(&self, dot: Dot, dots: &[Dot]) -> bool {
        let has_rival = self.cells.get(&dot).is_some_and(|label| {
            let winners = self.winning_cells.get(&(label.presence, label.column));
            winners.is_none_or(|winners| winners[..] != [*label])
        });
        self.is_dead(dot, self.presence_among(dot, dots))
            || self.shadowed.contains(&dot)
            || self.winner(dot) != dot
            || has_rival
    }

    fn is_dead(&self, dot: Dot, presence: Dot) -> bool {
        self.sides.iter().any(|side| side.has_killed(dot, presence))
    }

    fn winner(&self, presence: Dot) -> Dot {
        *self.winning_inserts.get(&self.origin(presence)).unwrap_or(&presence)
    }

    fn origin(&self, presence: Dot) -> Dot {
        *self.origins.get(&presence).unwrap_or(&presence)
    }
}
