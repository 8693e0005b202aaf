//! The row writes in a device's batch, and those of a server.
//!
//! A row write is an update whose cell has the row's key and the write's state, and which no book counts.
//! So it is stamped, limited, judged and exported as any other. See [`super::calls`] for how it is taken.

use std::collections::BTreeMap;

use driftwood_flow::{App, Edit, Key, RelationId, RowWrite};
use driftwood_lattice::Lattice;

use crate::{
    Cell, Refusal, Update,
    cell::Group,
    edge::{State, edits::Edits, identity::RowTimes},
    wire,
};

/// Beyond any clock's, a write's time may exceed what this edge knows by one or two of these
/// steps. An honest writer adds one to what some edge had. The greatest number could never be beaten.
const STEP: u64 = 1 << 24;
/// Writes that were made apart may take a row past its limit, but no edge lets one grow past this.
const MERGED_BYTES_MAX: usize = 16 * RowWrite::ROW_BYTES_MAX;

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
