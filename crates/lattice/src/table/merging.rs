//! How one table takes in the removed dots, inserts and updates of another.
//!
//! Invariant: whatever loses, or belongs to a dead incarnation, leaves its dot in `dead`.
//! Cost: logarithmic for each run of removed dots, incarnation and cell that comes in or goes out.

use super::{Cell, Incarnation, Record, Table};
use crate::{Dot, DotRun, DotSet, Lattice, PackedMap};

/// One incarnation appearing, changing or dying, in the course of a merge.
#[derive(Debug)]
pub struct Transition<'a, R: Record> {
    /// The table, just after it.
    pub table: &'a Table<R>,
    /// Which incarnation.
    pub presence: Dot,
    /// What it was, unless it has just appeared.
    pub before: Option<&'a Incarnation<R>>,
    /// What it is, unless it has just died.
    pub after: Option<&'a Incarnation<R>>,
    /// Otherwise its key has no other live incarnation.
    pub may_have_rivals: bool,
}

impl<'a, R: Record> Transition<'a, R> {
    /// The other live incarnations of its key, in dot order.
    pub fn rivals(&self) -> impl Iterator<Item = (Dot, &'a Incarnation<R>)> + use<'a, R> {
        let (table, presence) = (self.table, self.presence);
        let changed = self.before.or(self.after).filter(|_| self.may_have_rivals);
        changed.into_iter().flat_map(move |it| table.rivals(presence, it.row()))
    }
}

/// What a merge did.
#[derive(Debug, Default)]
pub struct Merged {
    /// Whether the table changed at all.
    pub changed: bool,
    /// The dots that are now known to be dead and were not before.
    pub died: DotSet,
}

impl<R: Record> Table<R> {
    /// Merges `other`, and tells `observe` of each change to a live incarnation as it happens.
    pub fn merge_observed(&mut self, other: &Self, observe: impl FnMut(Transition<R>)) -> Merged {
        if self.live.is_empty() {
            self.key_len = other.key_len;
        }
        let removed_dots = other.dead.difference(&self.dead);
        let mut merging = self.merging(observe);
        // All at once, since to add a run by itself encodes its neighbours again.
        merging.merged.changed = merging.table.dead.merge(&removed_dots);
        merging.merged.died = removed_dots.clone();
        removed_dots.runs().for_each(|run| merging.remove_within(run));
        for (presence, incarnation) in other.incarnations() {
            merging.add_incarnation(presence, incarnation);
        }
        other.waiting.iter().for_each(|(presence, cells)| merging.add_cells(*presence, cells));
        merging.follow_burials(removed_dots);
        merging.merged
    }

    pub(super) fn merging<F: FnMut(Transition<R>)>(&mut self, observe: F) -> Merging<'_, R, F> {
        Merging { table: self, observe, merged: Merged::default() }
    }
}

/// A merge under way. Every change to a table goes through one.
pub(super) struct Merging<'a, R: Record, F> {
    table: &'a mut Table<R>,
    observe: F,
    merged: Merged,
}

impl<R: Record, F: FnMut(Transition<R>)> Merging<'_, R, F> {
    pub fn add_deaths(&mut self, run: DotRun) {
        self.bury(run);
        self.remove_within(run);
    }

    /// Removes the rows and the waiting updates whose presence dots are in `run`, which is dead.
    fn remove_within(&mut self, run: DotRun) {
        while let Some((presence, incarnation)) = pop_within(&mut self.table.live, run) {
            let has_rivals = self.index(presence, &incarnation.row, false);
            incarnation.dots(presence).for_each(|run| self.bury(run));
            self.announce(presence, Some(&incarnation), None, has_rivals);
        }
        while let Some((_, cells)) = pop_within(&mut self.table.waiting, run) {
            cells.iter().for_each(|cell| self.bury(cell.stamp.dot.into()));
        }
    }

    pub fn add_incarnation(&mut self, presence: Dot, incarnation: &Incarnation<R>) {
        if self.table.dead.contains(presence) {
            incarnation.dots(presence).for_each(|run| self.bury(run));
        } else if self.table.live.get(&presence).is_some() {
            self.add_cells(presence, &Vec::from_iter(incarnation.updates()));
        } else {
            let mut incarnation = incarnation.clone();
            if let Some(cells) = self.table.waiting.remove(&presence) {
                incarnation.offer(presence, &cells).into_iter().for_each(|it| self.bury(it.into()));
            }
            incarnation.share_heading(&mut self.table.headings);
            let has_rivals = self.index(presence, &incarnation.row, true);
            self.table.live.get_or_insert(presence, incarnation.clone());
            self.announce(presence, None, Some(&incarnation), has_rivals);
        }
    }

    /// Puts a row that has just come into the index of keys, or takes out one that has died. Says whether it has rivals.
    fn index(&mut self, presence: Dot, row: &R, is_live: bool) -> bool {
        let key = self.table.key_of(row);
        let (start, mut has_rivals) = (R::abbreviate(&key), false);
        let Table { by_key, surplus, .. } = self.table;
        by_key.alter((start, key.clone(), presence), |_, beside| {
            has_rivals = beside.into_iter().flatten().any(|it| it.0 == start && it.1 == key);
            is_live.then_some(())
        });
        if has_rivals {
            *surplus = if is_live { *surplus + 1 } else { *surplus - 1 };
        }
        has_rivals
    }

    /// Takes in updates of one incarnation, as one transition.
    pub fn add_cells(&mut self, presence: Dot, cells: &[Cell<R::Value>]) {
        let losers = if cells.is_empty() {
            return;
        } else if let Some(incarnation) = self.table.live.get_mut(&presence) {
            let before = incarnation.clone();
            let losers = incarnation.offer(presence, cells);
            if incarnation.stamps.slice != before.stamps.slice {
                let after = incarnation.clone();
                self.announce(presence, Some(&before), Some(&after), self.table.has_rivals());
            }
            losers
        } else if self.table.dead.contains(presence) {
            cells.iter().map(Cell::dot).collect()
        } else {
            cells.iter().filter_map(|cell| self.keep_waiting(presence, cell)).collect()
        };
        losers.into_iter().for_each(|loser| self.bury(loser.into()));
    }

    /// Removes whatever rests on a dot that has been buried beyond `followed`. Only a forged table
    /// gives one dot to both a cell and a row, but that row must not live until the next start.
    fn follow_burials(&mut self, mut followed: DotSet) {
        loop {
            let buried = self.merged.died.difference(&followed);
            if !followed.merge(&buried) {
                return;
            }
            buried.runs().for_each(|run| self.add_deaths(run));
        }
    }

    /// Returns the loser's dot, if another update of that column was waiting.
    fn keep_waiting(&mut self, presence: Dot, cell: &Cell<R::Value>) -> Option<Dot> {
        let cells = self.table.waiting.get_or_insert(presence, Vec::new());
        let loser = match cells.binary_search_by_key(&cell.column(), Cell::column) {
            Ok(place) if cells[place].stamp.dot == cell.stamp.dot => return None,
            Ok(place) if !cell.beats(&cells[place]) => return Some(cell.stamp.dot),
            Ok(place) => Some(std::mem::replace(&mut cells[place], cell.clone()).stamp.dot),
            Err(place) => {
                cells.reserve_exact(1);
                cells.insert(place, cell.clone());
                None
            }
        };
        self.merged.changed = true;
        loser
    }

    fn bury(&mut self, run: DotRun) {
        // Most are one cell, which is either dead already or wholly new.
        if run.first == run.last {
            if self.table.dead.insert_run(run) {
                self.merged.died.insert_run(run);
                self.merged.changed = true;
            }
        } else if !self.table.dead.contains_run(run) {
            for fresh in DotSet::from_iter([run]).difference(&self.table.dead).runs() {
                self.merged.died.insert_run(fresh);
            }
            self.table.dead.insert_run(run);
            self.merged.changed = true;
        }
    }

    fn announce(
        &mut self,
        presence: Dot,
        before: Option<&Incarnation<R>>,
        after: Option<&Incarnation<R>>,
        may_have_rivals: bool,
    ) {
        self.merged.changed = true;
        (self.observe)(Transition { table: self.table, presence, before, after, may_have_rivals });
    }
}

fn pop_within<T>(map: &mut PackedMap<Dot, T>, run: DotRun) -> Option<(Dot, T)> {
    let &(dot, _) = map.starting_at(&run.start()).next().filter(|(dot, _)| *dot <= run.end())?;
    Some((dot, map.remove(&dot)?))
}
