//! Taking the row writes in a device's batch, and those of a server.
//!
//! A row write is an update whose cell has the row's key and the write's state, and which no book counts.
//! So it is stamped, limited, judged and exported as any other. The edge that is handed the batch makes
//! [an edit](crate::edge::edits) of its rows, which the batch then encloses.
//!
//! Invariant: whoever counts a batch has an edit with all its rows. So they last as long as its adds do.

use std::collections::BTreeMap;

use driftwood_flow::{App, Edit, Key, RelationId, RowWrite};
use driftwood_lattice::{DotSet, Lattice};

use super::tied::Tied;
use crate::{
    Cell, Refusal, Update, Updates,
    batch::{Batch, BatchId},
    cell::Group,
    edge::{
        Io, State,
        edits::{Edits, Enclosure, Order, Permit, enclose, entwine},
        identity::RowTimes,
        ledger::Ledgers,
    },
    ranges::Runs,
    wire,
};

/// Beyond any clock's, a write's time may exceed what this edge knows by one or two of these
/// steps. An honest writer adds one to what some edge had. The greatest number could never be beaten.
const STEP: u64 = 1 << 24;
/// Writes that were made apart may take a row past its limit, but no edge lets one grow past this.
const MERGED_BYTES_MAX: usize = 16 * RowWrite::ROW_BYTES_MAX;

/// What a device's downloads must reflect of the rows that it has handed over.
pub(super) enum TakenRows {
    /// This edge has made and shown this edit of them.
    Shown(DotSet),
    /// They show with their adds, which only a keeper counts. This is one of them.
    LeftToKeepers(RowWrite),
}

impl TakenRows {
    /// Has `batch` enclose an edit of its rows. `None` if it has none, or this edge has had it before.
    pub fn take(
        batch: &mut Batch,
        updates: &Updates,
        state: &mut State,
        io: &mut Io,
    ) -> Option<Self> {
        let (app, id) = (&state.edits.vocabulary, batch.id);
        let is_of_rows =
            |group: &Group| app.get(group.tally).is_some_and(|it| it.is_device_table());
        if !app.has_device_tables()
            || !updates.cells().groups().iter().any(is_of_rows)
            || state.ledgers.standing(id, false).is_some_and(|it| it.folded.covers(id.run()))
        {
            return None;
        }
        if state.ledgers.holds(id) {
            // This copy may be the first to reach a keeper.
            batch.edits = Ledgers::enclosed_in(id, io.disk).unwrap_or_default();
            return None;
        }
        let has_adds = !updates.cells().groups().iter().all(is_of_rows);
        let writes = updates.row_writes(app);
        let last = writes.last()?.clone();
        let (edit, mut bytes) = state.edits.prepare_rows(writes)?;
        let (dots, none) = (edit.seen().clone(), DotSet::new());
        io.note("row_batches_taken");
        if has_adds {
            let parts = Some((&mut bytes, &dots, &none));
            let tied = Tied::enclose(batch, parts, &Order::Free, state, io)?;
            if !state.ledgers.keeps(id.ledger) {
                return Some(Self::LeftToKeepers(last));
            }
            io.links.ties.take(&DotSet::from_iter(tied.of_unshown_write), io.disk);
            if let Some(admitted) = only_part_to_take(id, updates, state) {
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
    let [_, rest] = split_rows(&admitted, id, updates, &state.edits.vocabulary);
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
    let [writes, _] = split_rows(stamps, batch.id, updates, &edits.vocabulary);
    let (edit, bytes) = edits.prepare_rows(writes)?;
    let (dots, none) = (edit.seen().clone(), DotSet::new());
    edits.commit(edit, entwine(&mut batch, &bytes, &none), &none, io);
    Some(dots)
}

/// The rows of those writes of a batch that lie wholly within `stamps`, and those of the others.
fn split_rows(stamps: &Runs, id: BatchId, updates: &Updates, app: &App) -> [Vec<RowWrite>; 2] {
    let (mut start, mut parts) = (0, [Vec::new(), Vec::new()]);
    for end in (1..=updates.len()).filter(|&end| updates.is_between_writes(end)) {
        let write = std::mem::replace(&mut start, end)..end;
        let is_within = write.clone().all(|at| stamps.contains(id.after + 1 + at as u64));
        parts[usize::from(!is_within)].push(write);
    }
    parts.map(|writes| updates.row_writes_in(app, &writes))
}

/// Whether a cell is no row write, or one whose columns and values `app` knows.
pub(super) fn is_known(cell: &Cell, app: &App) -> bool {
    app.get(cell.tally).filter(|it| it.is_device_table()).is_none_or(|table| {
        RowWrite::decode(cell.tally, &cell.key).is_some_and(|it| it.check(table).is_ok())
    })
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
    /// Refuses a write that would freeze its row, or make it too large to pass on.
    pub fn of(group: &Group, edits: &Edits) -> Result<Self, Refusal> {
        let (mut usage, mut by_key) = (Self::default(), BTreeMap::<Key, Vec<_>>::new());
        let (table, name) = (group.tally, || edits.vocabulary[group.tally].name.clone());
        for write in group.cells().filter_map(|cell| RowWrite::decode(table, &cell.key)) {
            by_key.entry(write.key).or_default().push(write.state);
        }
        for (key, writes) in by_key.into_iter().filter(|it| !edits.latest.has_closed(table, &it.0))
        {
            let mut row = edits.latest.catalog().row_state(table, &key);
            let (before, is_new) = (wire::size(&row), row.is_unwritten());
            let time_max = row.time().max(RowWrite::CLOCK_MS_MAX);
            writes.iter().for_each(|write| _ = row.merge(write));
            if row.time() / STEP > time_max / STEP + 1 {
                return Err(Refusal::AheadOfEdge(name()));
            }
            let after = wire::size(&row);
            if after > before.max(MERGED_BYTES_MAX) {
                return Err(Refusal::OverLimit(name()));
            }
            usage.new_keys += u64::from(is_new);
            usage.added_bytes +=
                after.saturating_sub(before) + if is_new { wire::size(&key) } else { 0 };
            usage.rewritten_bytes += before;
        }
        Ok(usage)
    }
}

/// The rows that one request of a server's has written so far.
#[derive(Default)]
pub(super) struct WrittenRows(BTreeMap<(RelationId, Key), RowWrite>);

impl WrittenRows {
    /// Carries out an edit of a device table, by this edge's clock. Returns its update, if it changes anything.
    pub fn write(
        &mut self,
        edit: &Edit,
        inserter: u32,
        waiting: &RowTimes,
        state: &State,
    ) -> Result<Option<Update>, Refusal> {
        let (table, latest) = (edit.table(), &state.edits.latest);
        let invalid = |error: driftwood_flow::EditError| Refusal::Invalid(error.to_string());
        let key = edit.key(&latest.app()[table]).map_err(invalid)?;
        let after_ms =
            waiting.by_key.get(&(table, key.clone())).map_or(0, |it| it.saturating_add(1));
        let known = self.0.entry((table, key.clone())).or_insert_with(|| RowWrite {
            table,
            state: latest.catalog().row_state(table, &key),
            key,
        });
        let clock_ms = state.unix_s.unwrap_or(0).max(0).cast_unsigned().saturating_mul(1000);
        let write = RowWrite::of_edit(
            &latest.app()[table],
            edit,
            &known.state,
            clock_ms.max(after_ms),
            inserter,
        );
        let Some(write) = write.map_err(invalid)? else { return Ok(None) };
        known.state.merge(&write.state);
        Ok(Some(Update::of_row(&write)))
    }

    /// Call it if the request may wait for its adds.
    pub fn note_waiting(self, waiting: &mut RowTimes, state: &State) {
        let latest = &state.edits.latest;
        if waiting.by_key.len() > waiting.sweep_above {
            waiting.by_key.retain(|(table, key), time| {
                !latest.has_closed(*table, key)
                    && latest.catalog().row_state(*table, key).time() < *time
            });
            waiting.sweep_above = 2 * waiting.by_key.len();
        }
        for (place, row) in self.0 {
            let time = waiting.by_key.entry(place).or_default();
            *time = row.state.time().max(*time);
        }
    }

    /// The edits that store those rows.
    pub fn versions(&self, state: &State) -> impl Iterator<Item = Edit> {
        let is_stored = |it: &&RowWrite| {
            !it.state.is_unwritten() && !state.edits.latest.has_closed(it.table, &it.key)
        };
        self.0.values().filter(is_stored).map(|it| it.as_version())
    }
}
