//! A server's writes to the rows of device tables. The edge is their writer: it has seen what it shows.

use std::collections::BTreeMap;

use driftwood_flow::{Date, Edit, Key, RelationId, RowWrite, Value};
use driftwood_lattice::{Fate, Lattice, RowState};

use super::write::Commit;
use crate::{
    Refusal, Stamp, Update,
    edge::{Edge, State},
};

/// The rows that one request has written so far.
pub(super) struct WrittenRows {
    inserter: u32,
    rows: BTreeMap<(RelationId, Key), Written>,
    /// The least that those take as they are stored.
    bytes: usize,
    /// For each date, how many of the writes that are in no batch expire on it.
    pub expiries: BTreeMap<Date, u64>,
}

struct Written {
    /// The request's own writes.
    own: RowState<Value>,
    /// The same, with what the edge had.
    all: RowState<Value>,
    /// The least that `all` takes as it is stored.
    bytes: usize,
}

impl WrittenRows {
    pub fn new(inserter: u32) -> Self {
        Self { inserter, rows: BTreeMap::new(), bytes: 0, expiries: BTreeMap::new() }
    }

    /// Carries out an edit by this edge's clock. Returns its update, if it `needs_batch` and changes anything.
    pub fn write(
        &mut self,
        edit: &Edit,
        needs_batch: bool,
        state: &State,
    ) -> Result<Option<Update>, Refusal> {
        let (id, latest) = (edit.table(), &state.edits.latest);
        let (table, clock_ms) = (&latest.app()[id], state.unix_ms.unwrap_or(0));
        let invalid = |error: driftwood_flow::EditError| Refusal::Invalid(error.to_string());
        let key = edit.key(table).map_err(invalid)?;
        let (is_closed, expiry) = (latest.has_closed(id, &key), table.expires_on(&key));
        let row = self.rows.entry((id, key)).or_insert_with_key(|(_, key)| Written {
            own: RowState::default(),
            all: latest.catalog().row_state(id, key),
            bytes: 0,
        });
        let write = RowWrite::of_edit(table, edit, &row.all, is_closed, clock_ms, self.inserter);
        let write = write.map_err(invalid)?;
        for state in write.iter().map(|it| &it.state) {
            row.own.merge(state);
            row.all.absorb([state]);
        }
        // A few bytes of a request can name a large row, so its limit is tested as the rows are read.
        self.bytes -= std::mem::replace(&mut row.bytes, least_stored_bytes(&row.all));
        self.bytes += row.bytes;
        if self.bytes > Stamp::PLAIN_EDIT_BYTES_MAX {
            return Err(Refusal::RowsTooLarge(Stamp::PLAIN_EDIT_BYTES_MAX >> 20));
        }
        let update = write.filter(|_| needs_batch).map(|it| Update::of_row(&it));
        if let Some(date) = expiry.filter(|_| update.is_none()) {
            *self.expiries.entry(date).or_default() += 1;
        }
        Ok(update)
    }

    /// The edits that store those rows: in place of their keys' versions, and beside them.
    ///
    /// A stamp may be committed across a split, or after a restore. So an update that it holds brings none of
    /// the other writes that its row had.
    pub fn versions(&self, commit: Commit, state: &State) -> [Vec<Edit>; 2] {
        let mut edits = [Vec::new(), Vec::new()];
        for (&(table, ref key), Written { own, all, .. }) in &self.rows {
            if own.is_unwritten() {
                continue;
            } else if state.edits.latest.has_closed(table, key) {
                let version = |state| RowWrite { table, key: key.clone(), state }.as_version();
                edits[0].extend(state.edits.remnant(table, all).map(version));
            } else {
                let is_beside = commit == Commit::PerhapsLater && own.is_update();
                let state = if is_beside { own } else { all }.clone();
                edits[usize::from(is_beside)]
                    .push(RowWrite { table, key: key.clone(), state }.as_version());
            }
        }
        edits
    }
}

/// Each value has its column's id, its age and its type, beside any text.
fn least_stored_bytes(row: &RowState<Value>) -> usize {
    let length =
        |it: &Value| it.as_text().map(str::as_bytes).or(it.as_bytes()).map_or(0, <[u8]>::len);
    row.values().map(|(_, value)| 6 + length(value)).sum()
}

impl Edge {
    /// How many rows of device tables `stamp` would write to no effect, if it were committed now. `None` if it
    /// updates an insert that may yet come, which only its commit will tell.
    pub fn count_overruled(&self, stamp: &Stamp) -> Option<u64> {
        let edits = &self.state.edits;
        let Some(Ok(edit)) = stamp.edit.as_ref().map(|it| edits.decode(it)) else { return Some(0) };
        let is_committed = edits.seen().covers(edit.seen());
        let count = |RowWrite { table, key, state }: RowWrite| {
            let row = edits.latest.catalog().row_state(table, &key).joined(&state);
            match row.fate_of(&state) {
                Fate::Stands | Fate::Replaced => Some(0),
                Fate::Waits => is_committed.then_some(1),
                // The winner may have seen an earlier commit.
                Fate::Beaten => Some(u64::from(!is_committed)),
                Fate::Overruled => Some(1),
            }
        };
        let is_open = |it: &RowWrite| !edits.latest.has_closed(it.table, &it.key);
        edit.row_writes(&edits.vocabulary).filter(is_open).map(count).sum()
    }
}
