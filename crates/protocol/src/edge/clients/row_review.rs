//! What the row writes of a batch would do to this edge's rows: which it cannot take, which would have no
//! effect, and what they cost.
//!
//! Cost: each write is decoded once, and each row that is written is read once.

use std::collections::BTreeMap;

use driftwood_flow::{Key, RelationId, RowWrite, Value};
use driftwood_lattice::{DotSet, Fate, Lattice, RowState};

use crate::{
    Run, Updates,
    batch::BatchId,
    edge::{State, edits::Edits},
    ranges::Runs,
    wire,
};

/// A write's life, and its time beyond any clock's, may exceed what this edge knows by one or two of these
/// steps. An honest writer adds one to what some edge had. The greatest number could never be beaten.
const STEP: u64 = 1 << 24;
/// Updates that were made apart may take a row past its limit, but no edge lets one grow past this.
const MERGED_BYTES_MAX: usize = 16 * RowWrite::ROW_BYTES_MAX;
/// An edge lets updates wait for so many inserts of one key.
pub(super) const PARTS_MAX: usize = 64;
/// A time that is this far ahead of an edge's clock comes from a wrong one.
const CLOCK_SLACK_MS: u64 = 5000;

/// Why a row write keeps its call from being taken. A later variant is the stronger reason.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Objection {
    None,
    /// It is an insert that has lost to one which only some edges have.
    Overruled,
    /// It would freeze its row, or make it too large to pass on. The row may yet change.
    Unfit,
    /// Every edge has the winner, so none will take it.
    OverruledEverywhere,
}

/// An edge's answer to the rows of one upload.
#[derive(Default)]
pub(super) struct RowReview {
    /// The calls that it does not take, by their places in the writer's sequence.
    pub declined: Runs,
    /// No edge will take those.
    pub is_final: bool,
    /// The [digests](RowWrite::digest) of the writes that have no effect.
    pub overruled: Vec<u64>,
}

/// The writes of each key, with the places of their cells. A cell that no update names is no write.
fn by_key(updates: &Updates, edits: &Edits) -> BTreeMap<(RelationId, Key), Vec<(usize, RowWrite)>> {
    let (app, mut by_key) = (&edits.vocabulary, BTreeMap::<_, Vec<_>>::new());
    let is_of_rows = |table| app.get(table).is_some_and(|it| it.is_device_table());
    if !updates.cells().groups().iter().any(|it| is_of_rows(it.tally)) {
        return by_key;
    }
    let mut is_named = vec![false; updates.cells().len()];
    updates.each(0..updates.len(), |cell, _| is_named[cell] = true);
    let cells = updates.cells().iter().enumerate();
    for (place, cell) in cells.filter(|(place, cell)| is_named[*place] && is_of_rows(cell.tally)) {
        if let Some(write) = RowWrite::decode(cell.tally, &cell.key) {
            by_key.entry((write.table, write.key.clone())).or_default().push((place, write));
        }
    }
    by_key
}

/// For each cell, how many updates come before the first that names it.
fn first_places(updates: &Updates) -> Vec<u64> {
    let (mut places, mut next) = (vec![updates.len() as u64; updates.cells().len()], 0);
    updates.each(0..updates.len(), |cell, _| {
        places[cell] = places[cell].min(next);
        next += 1;
    });
    places
}

impl RowReview {
    /// Of the checked `updates` of the batch `id`.
    pub fn of(id: BatchId, updates: &Updates, state: &State) -> Self {
        let (mut review, edits) = (Self::default(), &state.edits);
        let by_key = by_key(updates, edits);
        if by_key.is_empty() {
            return review;
        }
        let counted = state.ledgers.standing(id, false).map(|it| it.applied.run());
        let is_known = state.ledgers.holds(id) || counted.is_some_and(|it| it.covers(id.run()));
        let last_counted = counted.map(|it| it.within(id.run())).filter(|it| !it.is_empty());
        let last_come = state.ledgers.last_held_of(id).max(last_counted.map(|it| it.last));
        let starts = first_places(updates);
        // A write has been sent before if it, or a later one of the batch, has come before.
        let may_repeat = |cell: usize| is_known || Some(id.after + starts[cell]) < last_come;
        let (mut objections, mut overruled) =
            (vec![Objection::None; updates.cells().len()], vec![]);
        for ((table, key), writes) in by_key {
            let before = edits.latest.catalog().row_state(table, &key);
            let (after, unfit) = take_fit(&before, &writes);
            let is_everywhere = || {
                let versions = edits.latest.catalog().table(table.versions());
                let dots = DotSet::from_iter(versions.presences(key.clone()));
                edits.unsettled.settled(&dots) == dots
            };
            let is_open = !edits.latest.has_closed(table, &key);
            for (place, write) in writes.iter().filter(|_| is_open) {
                // An insert or a delete that the batch itself replaces has had its effect.
                let row = if write.state.is_update() { &after } else { &before };
                let fate = if row.has(&write.state) { row.fate_of(&write.state) } else { continue };
                // The winner may have seen an earlier copy. With right clocks it is the later write anyway.
                let is_ahead = |it: &RowState<_>| {
                    state.unix_ms.is_some_and(|now| it.time() > now + CLOCK_SLACK_MS)
                };
                let is_plausible = may_repeat(*place) && (!is_ahead(row) || is_ahead(&write.state));
                if fate == Fate::Overruled || fate == Fate::Beaten && !is_plausible {
                    overruled.push((*place, write.digest()));
                }
                // No winner has seen a write that comes for the first time.
                let is_unseen =
                    fate == Fate::Overruled || fate == Fate::Beaten && !may_repeat(*place);
                if is_unseen && write.state.is_present() && !write.state.is_old() {
                    objections[*place] = match is_everywhere() {
                        true => Objection::OverruledEverywhere,
                        false => Objection::Overruled,
                    };
                }
            }
            unfit.into_iter().for_each(|place| objections[place] = Objection::Unfit);
        }
        if !is_known && objections.iter().any(|&it| it != Objection::None) {
            let is_declined = review.decline(id, updates, &objections, counted.unwrap_or_default());
            // Nothing of the upload is taken then, and the other writes will come again.
            overruled.retain(|it| review.declined.is_empty() || is_declined[it.0]);
        }
        Self { overruled: overruled.into_iter().map(|it| it.1).collect(), ..review }
    }

    /// Declines each call with an objection, unless it is `counted`. Says which cells are in those.
    fn decline(
        &mut self,
        id: BatchId,
        updates: &Updates,
        objections: &[Objection],
        counted: Run,
    ) -> Vec<bool> {
        let (mut cells, mut start) = (Vec::with_capacity(updates.len()), 0);
        updates.each(0..updates.len(), |cell, _| cells.push(cell));
        let (mut runs, mut is_declined) = (Vec::new(), vec![false; objections.len()]);
        self.is_final = true;
        for end in (1..=updates.len()).filter(|&end| updates.is_between_writes(end)) {
            let run = Run { after: id.after + start as u64, last: id.after + end as u64 };
            let call = &cells[std::mem::replace(&mut start, end)..end];
            let worst = call.iter().map(|&it| objections[it]).max().unwrap_or(Objection::None);
            // An overruled insert that is all of its call does no harm, and its writer is told.
            let is_harmless = call.len() == 1 && worst != Objection::Unfit;
            if worst != Objection::None && !is_harmless && !counted.covers(run) {
                self.is_final &= worst == Objection::OverruledEverywhere;
                call.iter().for_each(|&it| is_declined[it] = true);
                runs.push(run);
            }
        }
        self.declined = Runs::from_iter(runs);
        is_declined
    }
}

/// The row with those of `writes` that it can take, and the places of the others.
fn take_fit(
    before: &RowState<Value>,
    writes: &[(usize, RowWrite)],
) -> (RowState<Value>, Vec<usize>) {
    let (life_max, time_max) = (before.life(), before.time().max(RowWrite::CLOCK_MS_MAX));
    let (mut row, mut unfit) = (before.clone(), Vec::new());
    // It is an upper bound, which is made exact only if it passes the limit.
    let mut bytes = before.encode().len();
    let mut exact_sizes = 0..PARTS_MAX;
    let (updates, others): (Vec<_>, Vec<_>) = writes.iter().partition(|it| it.1.state.is_update());
    for (place, RowWrite { state: write, .. }) in others.into_iter().chain(updates) {
        let mut is_fit = write.life() / STEP <= life_max / STEP + 1
            && write.time() / STEP <= time_max / STEP + 1;
        let mut grown = bytes + write.encode().len();
        if is_fit
            && write.is_update()
            && (grown > MERGED_BYTES_MAX || row.part_count() >= PARTS_MAX)
        {
            is_fit = exact_sizes.next().is_some() && {
                let (mut now, mut then) = (RowState::default(), RowState::default());
                now.absorb([&row]);
                then.absorb([&now.joined(write)]);
                grown = then.encode().len();
                grown <= now.encode().len().max(MERGED_BYTES_MAX)
                    && then.part_count() <= now.part_count().max(PARTS_MAX)
            };
        }
        match is_fit {
            true => (_, bytes) = (row.merge(write), grown),
            false => unfit.push(*place),
        }
    }
    (row, unfit)
}

/// What some row writes cost an edge.
#[derive(Default)]
pub(super) struct RowUsage {
    pub new_keys: u64,
    pub added_bytes: usize,
    /// Of the rows that are sent to every edge again.
    pub rewritten_bytes: usize,
}

impl RowUsage {
    /// For each table that `updates` write.
    pub fn of(updates: &Updates, edits: &Edits) -> BTreeMap<RelationId, Self> {
        let (mut tables, latest) = (BTreeMap::<_, Self>::new(), &edits.latest);
        for ((table, key), writes) in by_key(updates, edits) {
            if latest.has_closed(table, &key) {
                continue;
            }
            let usage = tables.entry(table).or_default();
            let mut row = latest.catalog().row_state(table, &key);
            let (before, is_new) = (row.encode().len(), row.is_unwritten());
            row.absorb(writes.iter().map(|it| &it.1.state));
            usage.new_keys += u64::from(is_new);
            usage.added_bytes += row.encode().len().saturating_sub(before);
            usage.added_bytes += if is_new { wire::size(&key) } else { 0 };
            usage.rewritten_bytes += before;
        }
        tables
    }
}
