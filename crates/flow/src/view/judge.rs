//! Which row a holder shows under a key on which the sides of a partition differ.

use std::collections::BTreeSet;

use super::{
    maintained::Maintained,
    merge::{Fate, Merger},
    overlay::Carriers,
    side::Side,
};
use crate::{
    App, Concurrent, Derivation, RelationId, Row,
    graph::{Batch, Sign},
    inputs::tallies::Tallies,
};

/// All that the sides have under one key of a carrier.
#[derive(Default)]
pub(super) struct Dispute<'a> {
    pub versions: Vec<(&'a Derivation, Fate)>,
    /// The rows that the merged tables are known to derive, each with the version that shows it.
    pub standing: Vec<(&'a Derivation, Row)>,
}

pub(super) struct Judge<'a> {
    carriers: &'a Carriers,
    merger: &'a Merger<'a>,
    sides: &'a [&'a Side],
    /// For each side, the view with that side's counts.
    at_sides: Vec<Probe>,
    source: &'a Side,
    at_source: Probe,
    /// The view with the highest counts known, the holder's own among them, before and after the download.
    before: Probe,
    now: Probe,
    /// The relations whose exact levels the holder always has.
    held: &'a BTreeSet<RelationId>,
}

impl<'a> Judge<'a> {
    pub fn new(
        (app, relation): (&App, RelationId),
        carriers: &'a Carriers,
        merger: &'a Merger<'a>,
        (sides, source): (&'a [&'a Side], &'a Side),
        tallies: [Tallies; 2],
        held: &'a BTreeSet<RelationId>,
    ) -> Self {
        let probe = |side: &Side| {
            let mut tallies = Tallies::new(app);
            for ((tally, key), &level) in side.state.bounds() {
                tallies.raise(*tally, key, level);
            }
            Probe::new(app, relation, tallies)
        };
        let at_sides = sides.iter().map(|side| probe(side)).collect();
        let [before, now] = tallies.map(|tallies| Probe::new(app, relation, tallies));
        Self {
            carriers,
            merger,
            sides,
            at_sides,
            source,
            at_source: probe(source),
            before,
            now,
            held,
        }
    }

    /// The rows to show, as a rule one or none. `shown` is the row that was shown until now.
    pub fn decide(&mut self, carrier: usize, all: &Dispute, shown: Option<&Row>) -> BTreeSet<Row> {
        let standing = BTreeSet::from_iter(all.standing.iter().map(|(_, row)| row));
        match self.carriers.table {
            Some(Concurrent::KeepAll) => return standing.into_iter().cloned().collect(),
            Some(Concurrent::PickOne) => {
                let winner =
                    all.standing.iter().max_by_key(|it| self.merger.winning_presence(it.0));
                return winner.into_iter().map(|(_, row)| row.clone()).collect();
            }
            None => {}
        }
        // If a key's only derivation fails a condition, it is out, though each side may list it.
        if self.carriers.has_one_derivation[carrier] && all.is_excluded() {
            return BTreeSet::new();
        }
        // What the holder and its source both list stays, if the merge derives it at all.
        let shown = shown.filter(|row| self.before.lists(carrier, row));
        let stays = shown.is_some()
            && all.shown_by(self.source).any(|it| self.at_source.lists(carrier, &it.0.row))
            && (all.goes_on() || self.is_inserted_again(carrier, all));
        let row = match standing.first().filter(|_| standing.len() == 1) {
            Some(&row) => (stays || !self.may_be_capped(carrier, all, row)).then_some(row),
            None => self.choose(carrier, all, shown, stays),
        };
        row.into_iter().cloned().collect()
    }

    /// Whether a side has deleted a row under one version, and derives the key from a new row,
    /// without having moved it there.
    fn is_inserted_again(&self, carrier: usize, all: &Dispute) -> bool {
        let mut deleted = all.versions.iter().filter(|it| it.1 == Fate::Deleted).map(|it| it.0);
        let is_replaced_at = |old: &Derivation, side: &Side| {
            let mut derivers = self.sides.iter().filter(|it| it.has(&old.support.dots()));
            let is_new = |deriver: &&Side| {
                all.shown_by(side).any(|it| {
                    self.merger.is_new_to(it.0, deriver)
                        && !self.merger.is_moved_for(carrier, it.0, deriver)
                })
            };
            self.merger.is_touched(old, side) && derivers.any(is_new)
        };
        !all.is_excluded()
            && deleted.any(|old| self.sides.iter().any(|side| is_replaced_at(old, side)))
    }

    /// Whether a side that has written the row, and does not list it, may have counted it past a limit.
    /// An edge sends no count for a row that it has deleted, and none beyond the limit that it knows.
    fn may_be_capped(&mut self, carrier: usize, all: &Dispute, row: &Row) -> bool {
        let keys = self.carriers.tally_keys(carrier, row);
        let keys = Vec::from_iter(keys.filter(|(tally, _)| !self.held.contains(tally)));
        self.now.lists(carrier, row)
            && self.sides.iter().zip(&mut self.at_sides).any(|(side, at_side)| {
                let is_unheard_of = all.shown_by(side).next().is_none()
                    && all.standing.iter().any(|it| self.merger.is_new_to(it.0, side));
                !is_unheard_of
                    && !keys.iter().all(|key| side.counted.contains(key))
                    && !all.shown_by(side).any(|it| at_side.lists(carrier, &it.0.row))
                    && all.standing.iter().all(|it| self.merger.is_touched(it.0, side))
            })
    }

    /// Chooses among the sides' own rows, when the labels cannot tell what the merge has.
    fn choose<'row>(
        &mut self,
        carrier: usize,
        all: &'row Dispute,
        shown: Option<&'row Row>,
        stays: bool,
    ) -> Option<&'row Row> {
        let mut kept_out = None;
        for (side, at_side) in self.sides.iter().zip(&mut self.at_sides).filter(|_| !stays) {
            match all.shown_by(side).next() {
                // If rival inserts stand, a side that has touched neither has not heard of them.
                None if all.standing.is_empty()
                    || all.standing.iter().any(|it| self.merger.is_touched(it.0, side)) =>
                {
                    return None;
                }
                Some((version, _)) if !at_side.lists(carrier, &version.row) => {
                    kept_out = Some(&version.row);
                }
                _ => {}
            }
        }
        let listed_by_sides = self.sides.iter().rev().flat_map(|side| all.shown_by(side));
        let mut rows = Vec::from_iter(all.standing.iter().map(|(_, row)| row));
        rows.extend(listed_by_sides.map(|(version, _)| &version.row));
        // Where there is a choice, the row stays as it was shown.
        rows.sort_by_key(|&row| Some(row) != shown);
        let listed = rows.iter().copied().find(|row| self.now.lists(carrier, row));
        // A row does not enter if it may be out. A delete is no such sign: each side has the key, so
        // the deleted row has probably been inserted again, and that version's limits then hold.
        let mut deleted = all.versions.iter().filter(|it| it.1 == Fate::Deleted);
        let is_capped =
            all.has(&Fate::Unknown) && deleted.any(|it| !self.now.lists(carrier, &it.0.row));
        if shown.is_none() && listed.is_some() && (all.is_excluded() || is_capped) {
            return None;
        }
        kept_out.or(listed).or(rows.first().copied())
    }
}

impl<'a> Dispute<'a> {
    /// Whether the merged tables are known to derive the key, with whatever values.
    fn goes_on(&self) -> bool {
        !self.standing.is_empty() || self.has(&Fate::Incomplete)
    }

    fn is_excluded(&self) -> bool {
        !self.goes_on() && self.has(&Fate::Excluded)
    }

    fn has(&self, fate: &Fate) -> bool {
        self.versions.iter().any(|it| it.1 == *fate)
    }

    fn shown_by(&self, side: &Side) -> impl Iterator<Item = &(&'a Derivation, Fate)> {
        self.versions.iter().filter(|(version, _)| side.shows(&version.support.dots()))
    }
}

/// A view with no rows, to try one row at a time against some levels.
struct Probe {
    view: Maintained,
    tallies: Tallies,
}

impl Probe {
    fn new(app: &App, relation: RelationId, mut tallies: Tallies) -> Self {
        tallies.declare(app);
        tallies.take_rises();
        Self { view: Maintained::of_carriers(app, relation, &app[relation], &mut tallies), tallies }
    }

    /// Whether this row of a carrier makes any difference to the view.
    fn lists(&mut self, carrier: usize, row: &Row) -> bool {
        let mut changes = Batch::default();
        for sign in [Sign::Added, Sign::Removed] {
            self.view.feed(carrier, row, sign);
            self.view.run(&mut self.tallies, &[], &mut changes);
        }
        !changes.is_empty()
    }
}
