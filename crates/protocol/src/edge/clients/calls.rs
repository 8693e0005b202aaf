//! How the calls in a device's batch enter an edge, whether a sync, a held upload or `rescue` brings it.
//!
//! The edge that is handed the batch makes [an edit](crate::edge::edits) of its rows, which the batch then encloses.
//! Only a keeper counts a device's adds, so a call with rows and such an add shows only when a keeper has counted it.
//! Any other call shows on this side of a partition.
//!
//! Invariant: whoever counts a batch has an edit with all its rows. So they last as long as its adds do.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_flow::{App, Combine, RowWrite};
use driftwood_lattice::{DotSet, Lattice};

use super::tied::Tied;
use crate::{
    Cell, Run, Stamp, Updates,
    batch::{Batch, BatchId},
    cell::Group,
    edge::{
        Io, State,
        edits::{Edits, Enclosure, Order, Permit, enclose, entwine},
        ledger::Ledgers,
    },
    ranges::Runs,
};

/// The writes of a batch. Any number of them may name one large row, so each is decoded once.
struct Calls {
    each: Vec<Call>,
    /// The row writes, by the positions of their cells.
    rows: BTreeMap<usize, RowWrite>,
}

#[derive(Default)]
struct Call {
    stamps: Run,
    /// The positions of the cells that write rows.
    rows: Vec<usize>,
    /// Whether it adds to a counter.
    has_sums: bool,
    /// Whether it writes to a set, a flag, a maximum or a minimum.
    has_levels: bool,
}

impl Calls {
    fn of(id: BatchId, updates: &Updates, app: &App) -> Self {
        let (mut combines, mut rows) = (Vec::new(), BTreeMap::new());
        for (at, Cell { tally, key, .. }) in updates.cells().iter().enumerate() {
            let relation = app.get(tally);
            combines.push(relation.and_then(|it| Some(it.tally_kind()?.combine())));
            if relation.is_some_and(|it| it.is_device_table()) {
                rows.extend(RowWrite::decode(tally, &key).map(|row| (at, row)));
            }
        }
        let (mut each, mut call, mut count) = (Vec::new(), Call::default(), 0);
        let mut after = id.after;
        updates.each(0..updates.len(), |at, amount| {
            call.rows.extend((amount == 1 && rows.contains_key(&at)).then_some(at));
            call.has_sums |= combines[at] == Some(Combine::Sum);
            call.has_levels |= combines[at] == Some(Combine::Max);
            count += 1;
            if updates.is_between_writes(count) {
                let last = id.after + count as u64;
                call.stamps = Run { after: std::mem::replace(&mut after, last), last };
                each.push(std::mem::take(&mut call));
            }
        });
        Self { each, rows }
    }

    /// The rows that the `chosen` calls write, each once.
    fn rows_of(&self, chosen: impl Fn(&Call) -> bool) -> Vec<RowWrite> {
        let cells = self.each.iter().filter(|call| chosen(call)).flat_map(|call| &call.rows);
        BTreeSet::from_iter(cells).into_iter().map(|at| self.rows[at].clone()).collect()
    }

    /// The stamps of the calls that an edge shows though no keeper has counted them.
    ///
    /// A later write to a row that is held back would show that row. And rows that go with a set's write spread only
    /// as an edit of the whole batch, since an edge that gets them from a device must be able to make that again.
    fn shown_without_keeper(&self) -> Runs {
        let is_whole = !self.each.iter().any(Call::needs_keeper);
        let mut firsts = BTreeMap::new();
        let keys = BTreeMap::from_iter(
            self.rows
                .iter()
                .map(|(&at, row)| (at, *firsts.entry((row.table, &row.key)).or_insert(at))),
        );
        let mut held_keys = BTreeSet::new();
        let is_shown = |call: &&Call| {
            let mut keys = call.rows.iter().map(|at| keys[at]);
            let is_held =
                !is_whole && (call.is_mixed() || keys.clone().any(|key| held_keys.contains(&key)));
            if is_held {
                held_keys.extend(&mut keys);
            }
            !is_held
        };
        self.each.iter().filter(is_shown).map(|call| call.stamps).collect()
    }
}

impl Call {
    /// Whether its rows must show together with something else.
    fn is_mixed(&self) -> bool {
        !self.rows.is_empty() && (self.has_sums || self.has_levels)
    }

    fn needs_keeper(&self) -> bool {
        !self.rows.is_empty() && self.has_sums
    }

    fn is_within(&self, stamps: &Runs) -> bool {
        self.stamps.last <= stamps.end_from(self.stamps.after)
    }
}

fn is_of_rows(group: &Group, app: &App) -> bool {
    app.get(group.tally).is_some_and(|it| it.is_device_table())
}

/// Whether a batch is a device's, and writes rows. A server's brings the edit that its edge has stamped.
pub(super) fn has_device_rows(id: BatchId, updates: &Updates, app: &App) -> bool {
    id.digest.is_some()
        && app.has_device_tables()
        && updates.cells().groups().iter().any(|it| is_of_rows(it, app))
}

/// Gives the batch of a stamp that `rescue` has made its name as a device's, if it has rows. A stamp has no digest.
pub(super) fn name_rescued(stamp: &mut Stamp, updates: &Updates, app: &App) {
    let has_rows = updates.cells().groups().iter().any(|it| is_of_rows(it, app));
    if has_rows && stamp.names_no_file() {
        stamp.batch = stamp.batch.take().map(|batch| batch.with_digest().into());
    }
}

/// What a device's downloads must reflect of the rows that it has handed over.
pub(super) enum TakenRows {
    /// This edge has made and shown this edit of them.
    Shown(DotSet),
    /// They show with their adds, which only a keeper counts. This is one of them.
    LeftToKeepers(RowWrite),
}

/// What has come of [taking](take) a batch.
pub(super) struct Taken {
    /// Its writer has had other updates counted under its stamps.
    pub is_forked: bool,
    /// `None` if it has none, or this edge has had it before.
    pub rows: Option<TakenRows>,
}

/// Stores a client's batch, with the edit of its rows if it is a device's.
pub(super) fn take(batch: &mut Batch, updates: &Updates, state: &mut State, io: &mut Io) -> Taken {
    let rows = TakenRows::enclose_in(batch, updates, state, io);
    Taken { is_forked: state.ledgers.take(batch, updates, None, &mut state.tree, io), rows }
}

impl TakenRows {
    fn enclose_in(
        batch: &mut Batch,
        updates: &Updates,
        state: &mut State,
        io: &mut Io,
    ) -> Option<Self> {
        let (app, id) = (state.edits.vocabulary.clone(), batch.id);
        if !has_device_rows(id, updates, &app)
            || state.ledgers.standing(id, false).is_some_and(|it| it.folded.covers(id.run()))
        {
            return None;
        }
        if state.ledgers.holds(id) {
            // This copy may be the first to reach a keeper.
            batch.edits = Ledgers::enclosed_in(id, io.disk).unwrap_or_default();
            return None;
        }
        let has_adds = !updates.cells().groups().iter().all(|it| is_of_rows(it, &app));
        let (edit, mut bytes) = state.edits.prepare_rows(updates.row_writes(&app))?;
        let (dots, none) = (edit.seen().clone(), DotSet::new());
        io.note("row_batches_taken");
        let admitted = has_adds.then(|| only_part_to_take(id, updates, state)).flatten();
        let mixed = has_adds.then(|| Calls::of(id, updates, &app).rows_of(Call::is_mixed).pop());
        let mixed = mixed.flatten();
        if mixed.is_some() || admitted.is_some() {
            let parts = Some((&mut bytes, &dots, &none));
            let tied = Tied::enclose(batch, parts, &Order::Free, state, io)?;
            if !state.ledgers.keeps(id.ledger) {
                return mixed.map(Self::LeftToKeepers);
            }
            io.links.ties.take(&DotSet::from_iter(tied.of_unshown_write), io.disk);
            if let Some(admitted) = admitted {
                let dots = commit_within(&admitted, batch.clone(), updates, &mut state.edits, io);
                return dots.map(Self::Shown);
            }
        } else {
            batch.edits = enclose(&bytes, &none);
            Permit::default().enclose_in(batch);
        }
        state.edits.commit(edit, bytes, &none, io);
        Some(Self::Shown(dots))
    }

    pub fn are_published(&self, edits: &Edits) -> bool {
        match self {
            Self::Shown(dots) => edits.safe.catalog().seen().covers(dots),
            Self::LeftToKeepers(write) => edits.publishes_row(write),
        }
    }
}

/// Shows the calls that need no keeper, of a batch for which none has answered. So a later write here counts on from
/// them. Devices and other edges get them once they are safe. Returns the dots of their rows, if it has shown them all just now.
pub(super) fn show_unanswered(
    batch: &Batch,
    updates: &Updates,
    state: &mut State,
    io: &mut Io,
) -> Option<DotSet> {
    let State { edits, ledgers, tree, own_adds, .. } = state;
    let id = batch.id;
    if !has_device_rows(id, updates, &edits.vocabulary) {
        own_adds.show_levels(id, &id.run().into(), updates, ledgers, tree, io);
        return None;
    }
    let calls = Calls::of(id, updates, &edits.vocabulary);
    let stamps = calls.shown_without_keeper();
    own_adds.show_levels(id, &stamps, updates, ledgers, tree, io);
    let rows = calls.rows_of(|call| call.is_within(&stamps));
    if rows.iter().all(|it| edits.has_row(it)) {
        return None;
    }
    io.note("rows_shown_without_keeper");
    let (edit, mut bytes) = edits.prepare_rows(rows)?;
    let (dots, none) = (edit.seen().clone(), DotSet::new());
    if calls.each.iter().any(|call| call.is_mixed() && call.is_within(&stamps)) {
        bytes = entwine(&mut batch.clone(), &bytes, &none);
        // Its rows must not leave without the bounds that show the rest.
        io.tie(true);
    }
    edits.commit(edit, bytes, &none, io);
    (stamps == id.run().into()).then_some(dots)
}

/// Whether a write in a stored batch that encloses an edit has both a part of that and an add to a counter.
pub(in crate::edge) fn ties_a_count(id: BatchId, app: &App, io: &mut Io) -> bool {
    let Some((_, updates)) = Ledgers::load_waiting(id, io.disk) else { return false };
    let calls = Calls::of(id, &updates, app).each;
    // Only a device's own batch says where its writes end.
    calls.iter().any(|call| if id.digest.is_some() { call.needs_keeper() } else { call.has_sums })
}

/// Call it just before a waiting batch is counted. A keeper leaves out the adds of writes whose stamps it has
/// counted, which may have been a clone's. So it must leave out their rows too, and makes its own edit of the rest.
pub(in crate::edge) fn take_admitted_rows(
    id: BatchId,
    enclosure: &mut Enclosure,
    state: &mut State,
    io: &mut Io,
) {
    let is_of_device = id.digest.is_some() && state.edits.vocabulary.has_device_tables();
    if is_of_device
        && !enclosure.has_only_rows()
        && !state.edits.seen().covers(&enclosure.dots())
        && let Some((batch, updates)) = Ledgers::load_waiting(id, io.disk)
        && let Some(admitted) = only_part_to_take(id, &updates, state)
    {
        enclosure.edits.clear();
        commit_within(&admitted, batch, &updates, &mut state.edits, io);
    }
}

/// The stamps whose rows this keeper takes of a batch, unless that is all of them.
///
/// A retry only repeats rows that the keeper has, so its edit serves as it is. No hash can tell that: once a
/// keeper has counted a clone's later writes, its mark vouches for the earlier ones that it has left out.
fn only_part_to_take(id: BatchId, updates: &Updates, state: &State) -> Option<Runs> {
    let admitted = state.ledgers.partly_admitted(id)?;
    let calls = Calls::of(id, updates, &state.edits.vocabulary);
    let rest = calls.rows_of(|call| !call.is_within(&admitted));
    let is_retry = !admitted.is_empty() && rest.iter().all(|it| state.edits.has_row(it));
    (!is_retry).then_some(admitted)
}

/// Takes the rows that were left out, of writes that this keeper has had to count after all.
pub(in crate::edge) fn take_rows_of_twins(state: &mut State, io: &mut Io) {
    for (batch, updates, admitted) in std::mem::take(&mut state.ledgers.late_twins) {
        commit_within(&admitted, batch, &updates, &mut state.edits, io);
    }
}

/// Commits an edit of the rows that are written under these `stamps`, if there are any. Returns its dots.
fn commit_within(
    stamps: &Runs,
    mut batch: Batch,
    updates: &Updates,
    edits: &mut Edits,
    io: &mut Io,
) -> Option<DotSet> {
    io.note("row_batches_taken_in_part");
    let calls = Calls::of(batch.id, updates, &edits.vocabulary);
    let (edit, bytes) = edits.prepare_rows(calls.rows_of(|call| call.is_within(stamps)))?;
    let (dots, none) = (edit.seen().clone(), DotSet::new());
    edits.commit(edit, entwine(&mut batch, &bytes, &none), &none, io);
    Some(dots)
}
